package settings

import (
	"errors"
	"strings"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

const (
	readOnlySetting         = "transaction_read_only"
	defaultReadOnlySetting  = "default_transaction_read_only"
	isolationSetting        = "transaction_isolation"
	defaultIsolationSetting = "default_transaction_isolation"

	readCommitted = "read committed"
	// repeatableRead is PostgreSQL's name for snapshot isolation.
	repeatableRead = "repeatable read"
	serializable   = "serializable"
)

// SnapshotClause is the name that the parser gives to SET TRANSACTION SNAPSHOT.
const SnapshotClause = "TRANSACTION SNAPSHOT"

// TransactionModes are the modes of the current transaction. Each transaction starts with the defaults.
type TransactionModes struct {
	IsReadOnly     bool
	isolationLevel string
}

// IsReadCommitted reports whether each statement has its own snapshot.
func (m TransactionModes) IsReadCommitted() bool {
	return m.isolationLevel != repeatableRead && !m.IsSerializable()
}

// IsSerializable reports whether the commit validates the reads.
func (m TransactionModes) IsSerializable() bool { return m.isolationLevel == serializable }

func applyIsolationLevel(target *Values, value string) (string, error) {
	switch level := strings.ToLower(value); level {
	case "read uncommitted", readCommitted, repeatableRead, serializable:
		target.isolationLevel = strings.Clone(level)
		return level, nil
	}
	return "", errors.New("the value is not an isolation level")
}

func applyReadOnly(target *Values, value string) (string, error) {
	canonical, err := applyBoolean(target, value)
	target.IsReadOnly = canonical == formatBoolean(true)
	return canonical, err
}

func isTransactionMode(name string) bool {
	return strings.EqualFold(name, readOnlySetting) || strings.EqualFold(name, isolationSetting)
}

// FixModes follows a query or a savepoint. From then on the transaction can only become read-only.
func (s *State) FixModes() { s.areModesFixed = true }

func (s *State) checkModeChange(next TransactionModes) error {
	switch {
	case s.areModesFixed && next.isolationLevel != s.Current.isolationLevel:
		return sqlerror.New(pgerrcode.ActiveSQLTransaction, "SET TRANSACTION ISOLATION LEVEL must be called before any query")
	case s.areModesFixed && s.Current.IsReadOnly && !next.IsReadOnly:
		return sqlerror.New(pgerrcode.ActiveSQLTransaction, "transaction read-write mode must be set before any query")
	}
	return nil
}
