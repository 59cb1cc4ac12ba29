package ddl

import (
	"slices"
	"strings"
)

// version4Settings has the changeable settings that release 0.3 lacks.
var version4Settings = strings.Fields("default_text_search_config ordex.read_time session_replication_role temp_file_limit wal_sender_timeout")

// CheckVersion3Settings refuses defaults of the database or a role with which a gateway of release 0.3 would refuse every connection.
func (t *Transaction) CheckVersion3Settings(defaults map[string]string) error {
	if t.manager.storesBoundDefinitions() {
		return nil
	}
	for name, value := range defaults {
		if slices.Contains(version4Settings, name) || name == "default_transaction_isolation" && value == "serializable" {
			return NewUpgradeRequiredError("the default setting " + name + " = " + value)
		}
	}
	return nil
}
