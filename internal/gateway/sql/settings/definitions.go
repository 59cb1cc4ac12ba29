package settings

import (
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/data/types/textsearch"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

const (
	roleSetting        = "role"
	searchPathSetting  = "search_path"
	sessionUserSetting = "session_authorization"
	standbySetting     = "in_hot_standby"
	superuserSetting   = "is_superuser"
)

// NoRole is the value of the setting role under which a session acts as the role that logged in.
const NoRole = "none"

// definition describes one setting.
type definition struct {
	name         string
	defaultValue string
	// apply validates value, updates the field that repeats it and returns its canonical form. It is nil
	// for a setting that cannot be changed.
	apply func(target *Values, value string) (string, error)
	// isReported makes the client receive every change.
	isReported bool
}

var definitions = []definition{
	{name: "application_name", apply: acceptText, isReported: true},
	{name: "bytea_output", defaultValue: "hex", apply: acceptOnly("hex")},
	{name: "check_function_bodies", defaultValue: "on", apply: applyBoolean},
	{name: "client_encoding", defaultValue: "UTF8", apply: applyClientEncoding, isReported: true},
	{name: "client_min_messages", defaultValue: "notice", apply: acceptOnly("debug", "log", "notice", "warning", "error")},
	{name: "data_directory_mode", defaultValue: "0700"},
	{name: "DateStyle", defaultValue: "ISO, MDY", apply: applyDateStyle, isReported: true},
	{name: "default_table_access_method", defaultValue: "heap", apply: acceptOnly("heap")},
	{name: "default_tablespace", apply: acceptOnly("", "pg_default")},
	{name: "default_text_search_config", defaultValue: "pg_catalog.english", apply: func(target *Values, value string) (text string, err error) {
		target.textSearchConfiguration, err = textsearch.ParseConfiguration(value)
		return "pg_catalog." + target.textSearchConfiguration.String(), err
	}},
	{name: defaultIsolationSetting, defaultValue: readCommitted, apply: applyIsolationLevel},
	{name: defaultReadOnlySetting, defaultValue: "off", apply: applyReadOnly, isReported: true},
	{name: "extra_float_digits", defaultValue: "1", apply: acceptOnly("1", "2", "3")},
	{name: "idle_in_transaction_session_timeout", defaultValue: "0", apply: func(target *Values, value string) (text string, err error) {
		target.IdleTransactionTimeout, text, err = parseDuration(value)
		return text, err
	}},
	{name: standbySetting, defaultValue: "off", isReported: true},
	{name: "integer_datetimes", defaultValue: "on", isReported: true},
	{name: "IntervalStyle", defaultValue: "postgres", apply: applyIntervalStyle, isReported: true},
	{name: superuserSetting, defaultValue: "on", isReported: true},
	{name: "jit", defaultValue: "off", apply: applyBoolean},
	{name: "lock_timeout", defaultValue: "0", apply: func(target *Values, value string) (text string, err error) {
		target.LockTimeout, text, err = parseDuration(value)
		return text, err
	}},
	{name: "max_identifier_length", defaultValue: "63"},
	{name: "max_index_keys", defaultValue: "32"},
	{name: "max_replication_slots", defaultValue: strconv.Itoa(metapb.MaxSlotCount)},
	{name: "max_wal_senders", defaultValue: strconv.Itoa(metapb.MaxSlotCount)},
	{name: catalog.DumpModeSetting, defaultValue: "off", apply: applyBoolean},
	// It has no effect, but a database, backup or dump of release 0.3 can have it as a default, which every session applies.
	{name: "ordex.keep_clock_literals", defaultValue: "off", apply: applyBoolean},
	{name: catalog.LegacyDefinitionsSetting, apply: acceptText},
	{name: "ordex.max_batch_rows", defaultValue: "0", apply: func(target *Values, value string) (text string, err error) {
		target.MaxBatchRows, text, err = parseQuantity(value, countUnits, 0)
		return text, err
	}},
	{name: "ordex.max_transaction_size", defaultValue: "16GB", apply: func(target *Values, value string) (text string, err error) {
		target.MaxTransactionBytes, text, err = parseQuantity(value, memoryUnits, 1)
		return text, err
	}},
	{name: "ordex.query_memory_budget", defaultValue: "16MB", apply: func(target *Values, value string) (text string, err error) {
		target.MemoryBudgetBytes, text, err = parseQuantity(value, memoryUnits, 1)
		return text, err
	}},
	{name: readTimeSetting, apply: applyReadTime},
	{name: roleSetting, defaultValue: NoRole, apply: func(target *Values, value string) (string, error) {
		target.RoleName, target.RoleID = strings.Clone(value), 0
		return value, nil
	}},
	{name: "row_security", defaultValue: "on", apply: applyBoolean},
	{name: searchPathSetting, defaultValue: `"$user", public`, apply: applySearchPath},
	{name: "server_encoding", defaultValue: "UTF8", isReported: true},
	{name: "server_version", defaultValue: "17.0 (Ordex)", isReported: true},
	{name: "server_version_num", defaultValue: "170000"},
	{name: sessionUserSetting, isReported: true, apply: func(target *Values, value string) (string, error) {
		return acceptOnly(target.values[sessionUserSetting])(target, value)
	}},
	{name: catalog.ReplicationRoleSetting, defaultValue: "origin", apply: applyReplicationRole},
	{name: "standard_conforming_strings", defaultValue: "on", apply: acceptOnly("on"), isReported: true},
	{name: "statement_timeout", defaultValue: "0", apply: func(target *Values, value string) (text string, err error) {
		target.StatementTimeout, text, err = parseDuration(value)
		return text, err
	}},
	// Every commit is synchronous, whatever the client asks for.
	{name: "synchronous_commit", defaultValue: "on", apply: func(*Values, string) (string, error) { return "on", nil }},
	{name: "temp_file_limit", defaultValue: "16GB", apply: applyTempFileLimit},
	{name: "TimeZone", defaultValue: "UTC", isReported: true, apply: func(target *Values, value string) (text string, err error) {
		target.Location, err = types.LoadTimeZone(value)
		return target.Location.String(), err
	}},
	{name: isolationSetting, defaultValue: readCommitted, apply: applyIsolationLevel},
	{name: readOnlySetting, defaultValue: "off", apply: applyReadOnly},
	{name: "transaction_timeout", defaultValue: "0", apply: acceptOnly("0")},
	{name: "wal_level", defaultValue: "logical"},
	{name: "wal_sender_timeout", defaultValue: "1min", apply: func(target *Values, value string) (text string, err error) {
		target.ReplicationTimeout, text, err = parseDuration(value)
		return text, err
	}},
	{name: "xmloption", defaultValue: "content", apply: acceptOnly("content", "document")},
}

// findSetting returns the definition of name, or one for a custom setting such as "app.tenant".
func findSetting(name string) (definition, error) {
	index := slices.IndexFunc(definitions, func(d definition) bool { return strings.EqualFold(d.name, name) })
	if index >= 0 {
		return definitions[index], nil
	}
	if prefix, _, isCustom := strings.Cut(name, "."); isCustom && !strings.EqualFold(prefix, "ordex") {
		return definition{name: name, apply: acceptText}, nil
	}
	return definition{}, newUnknownSettingError(name)
}

func newUnknownSettingError(name string) error {
	return sqlerror.Newf(pgerrcode.UndefinedObject, `unrecognized configuration parameter "%s"`, name)
}

// GetCanonicalName returns name in the case of its definition.
func GetCanonicalName(name string) string {
	if setting, err := findSetting(name); err == nil {
		return setting.name
	}
	return name
}
