package jobs

import (
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// SettingReader returns the value that a setting has in a session.
type SettingReader func(name string) (string, error)

// settingsByFunction has the settings that functions other than current_setting return.
var settingsByFunction = map[string][]string{
	"current_schema": {"search_path", "role", "session_authorization"}, "session_user": {"session_authorization"},
	"current_user": {"role", "session_authorization"}, "current_role": {"role", "session_authorization"},
}

// getImportSettings returns the settings that can change the rows which an input gives for table. Some may be "", for undefined.
func getImportSettings(table *catalog.Table, readSetting SettingReader) map[string]string {
	var names []string
	for _, column := range table.Columns {
		text := strings.ToLower(column.ExpandDefault())
		// Any call or cast may read the time zone, and so do current_date and localtimestamp.
		if column.Type.Kind == types.KindTimestampTZ || strings.ContainsAny(text, "(:_") || strings.HasPrefix(text, "local") {
			names = append(names, "TimeZone")
		}
		if strings.Contains(text, "interval") {
			names = append(names, "IntervalStyle")
		}
		for function, settings := range settingsByFunction {
			if strings.Contains(text, function) {
				names = append(names, settings...)
			}
		}
		for _, call := range strings.Split(text, "current_setting('")[1:] {
			name, _, _ := strings.Cut(call, "'")
			names = append(names, name)
		}
	}
	values := map[string]string{}
	for _, name := range names {
		values[name], _ = readSetting(name) // The default reports an undefined setting, if it needs one.
	}
	return values
}

func checkImportSettings(jobID uint64, definition *bulkpb.ImportDefinition, readSetting SettingReader) error {
	for _, name := range slices.Sorted(maps.Keys(definition.Settings)) {
		if value, _ := readSetting(name); value != definition.Settings[name] {
			return sqlerror.Newf(pgerrcode.ObjectInUse, "job %d is importing into the table with %s %q, but this connection has %q", jobID, name, definition.Settings[name], value).
				WithHint("Repeat its command with that value to resume it, or run ordex import --cancel.")
		}
	}
	return nil
}

// CheckSettings fails if a session would derive other rows from an input than the session that began the job.
func (i *Import) CheckSettings(readSetting SettingReader) error {
	return checkImportSettings(i.Status.Id, i.definition, readSetting)
}
