package session

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
)

const (
	// maxSettingCount and maxSettingBytes bound the custom settings, which applications may invent.
	maxSettingCount = 256
	maxSettingBytes = 4 << 10

	readOnlySetting        = "transaction_read_only"
	defaultReadOnlySetting = "default_transaction_read_only"
)

// settings is an immutable set of values. The fields repeat those that statements read.
type settings struct {
	// values has the values that differ from their definition's default, by lower-case name.
	values                 map[string]string
	statementTimeout       time.Duration
	idleTransactionTimeout time.Duration
	memoryBudgetBytes      int
	maxBatchRows           int
	maxTransactionBytes    int
	location               *time.Location
	isReadOnly             bool
}

// settingDefinition describes one setting.
type settingDefinition struct {
	name         string
	defaultValue string
	// apply validates value, updates the field that repeats it and returns its canonical form. It is nil
	// for a setting that cannot be changed.
	apply func(target *settings, value string) (string, error)
	// isReported makes the client receive every change.
	isReported bool
}

var settingDefinitions = []settingDefinition{
	{name: "application_name", apply: acceptText, isReported: true},
	{name: "bytea_output", defaultValue: "hex", apply: acceptOnly("hex")},
	{name: "client_encoding", defaultValue: "UTF8", apply: applyClientEncoding, isReported: true},
	{name: "client_min_messages", defaultValue: "notice", apply: acceptOnly("debug", "log", "notice", "warning", "error")},
	{name: "DateStyle", defaultValue: "ISO, MDY", apply: applyDateStyle, isReported: true},
	{name: "default_transaction_isolation", defaultValue: isolationLevel, apply: applyIsolationLevel},
	{name: defaultReadOnlySetting, defaultValue: "off", apply: applyBoolean, isReported: true},
	{name: "extra_float_digits", defaultValue: "1", apply: acceptOnly("1", "2", "3")},
	{name: "idle_in_transaction_session_timeout", defaultValue: "0", apply: func(target *settings, value string) (text string, err error) {
		target.idleTransactionTimeout, text, err = parseDuration(value)
		return text, err
	}},
	{name: "in_hot_standby", defaultValue: "off", isReported: true},
	{name: "integer_datetimes", defaultValue: "on", isReported: true},
	{name: "IntervalStyle", defaultValue: "postgres", apply: acceptOnly("postgres"), isReported: true},
	{name: "is_superuser", defaultValue: "on", isReported: true},
	{name: "lock_timeout", defaultValue: "0", apply: acceptOnly("0")},
	{name: "max_identifier_length", defaultValue: "63"},
	{name: "ordex.max_batch_rows", defaultValue: "0", apply: func(target *settings, value string) (text string, err error) {
		target.maxBatchRows, text, err = parseQuantity(value, countUnits, 0)
		return text, err
	}},
	{name: "ordex.max_transaction_size", defaultValue: "16GB", apply: func(target *settings, value string) (text string, err error) {
		target.maxTransactionBytes, text, err = parseQuantity(value, memoryUnits, 1)
		return text, err
	}},
	{name: "ordex.query_memory_budget", defaultValue: "16MB", apply: func(target *settings, value string) (text string, err error) {
		target.memoryBudgetBytes, text, err = parseQuantity(value, memoryUnits, 1)
		return text, err
	}},
	{name: "search_path", defaultValue: `"$user", public`, apply: applySearchPath},
	{name: "server_encoding", defaultValue: "UTF8", isReported: true},
	{name: "server_version", defaultValue: "17.0 (Ordex)", isReported: true},
	{name: "server_version_num", defaultValue: "170000"},
	{name: "session_authorization", defaultValue: UserName, apply: acceptOnly(UserName), isReported: true},
	{name: "standard_conforming_strings", defaultValue: "on", apply: acceptOnly("on"), isReported: true},
	{name: "statement_timeout", defaultValue: "0", apply: func(target *settings, value string) (text string, err error) {
		target.statementTimeout, text, err = parseDuration(value)
		return text, err
	}},
	// Every commit is synchronous, whatever the client asks for.
	{name: "synchronous_commit", defaultValue: "on", apply: func(*settings, string) (string, error) { return "on", nil }},
	{name: "TimeZone", defaultValue: "UTC", isReported: true, apply: func(target *settings, value string) (text string, err error) {
		target.location, err = types.LoadTimeZone(value)
		return target.location.String(), err
	}},
	{name: "transaction_isolation", defaultValue: isolationLevel, apply: applyIsolationLevel},
	{name: readOnlySetting, defaultValue: "off", apply: applyBoolean},
}

var defaultSettings = newDefaultSettings()

func newDefaultSettings() *settings {
	result := &settings{values: map[string]string{}}
	for _, definition := range settingDefinitions {
		if definition.apply == nil {
			continue
		}
		if _, err := definition.apply(result, definition.defaultValue); err != nil {
			panic("invalid default of setting " + definition.name + ": " + err.Error())
		}
	}
	return result
}

// findSetting returns the definition of name, or one for a custom setting such as "app.tenant".
func findSetting(name string) (settingDefinition, error) {
	index := slices.IndexFunc(settingDefinitions, func(d settingDefinition) bool { return strings.EqualFold(d.name, name) })
	if index >= 0 {
		return settingDefinitions[index], nil
	}
	if prefix, _, isCustom := strings.Cut(name, "."); isCustom && !strings.EqualFold(prefix, "ordex") {
		return settingDefinition{name: name, apply: acceptText}, nil
	}
	return settingDefinition{}, newUnknownSettingError(name)
}

func newUnknownSettingError(name string) error {
	return sqlerror.Newf(pgerrcode.UndefinedObject, `unrecognized configuration parameter "%s"`, name)
}

// getValue returns the value of a setting. isSet is false if that is its definition's default.
func (s *settings) getValue(definition settingDefinition) (value string, isSet bool) {
	if definition.name == readOnlySetting {
		return formatBoolean(s.isReadOnly), true
	}
	if value, isSet = s.values[strings.ToLower(definition.name)]; !isSet {
		value = definition.defaultValue
	}
	return value, isSet
}

// withValue returns a copy of s in which name has value.
func (s *settings) withValue(name, value string) (*settings, error) {
	definition, err := findSetting(name)
	switch {
	case err != nil:
		return nil, err
	case definition.apply == nil:
		return nil, sqlerror.Newf(pgerrcode.CantChangeRuntimeParam, `parameter "%s" cannot be changed`, definition.name)
	case len(name)+len(value) > maxSettingBytes || len(s.values) >= maxSettingCount:
		return nil, sqlerror.Newf(pgerrcode.ProgramLimitExceeded, "a session can have %d settings of up to %d bytes", maxSettingCount, maxSettingBytes)
	}
	result := *s
	canonical, err := definition.apply(&result, value)
	if err != nil {
		cause := sqlerror.Convert(err)
		code := pgerrcode.InvalidParameterValue
		if cause.Code == pgerrcode.FeatureNotSupported {
			code = cause.Code
		}
		return nil, sqlerror.Newf(code, `invalid value for parameter "%s": "%s"`, definition.name, value).WithDetail(cause.Message)
	}
	result.values = maps.Clone(s.values)
	result.values[strings.ToLower(definition.name)] = strings.Clone(canonical)
	result.isReadOnly = cmp.Or(result.values[readOnlySetting], result.values[defaultReadOnlySetting]) == "on"
	return &result, nil
}

// settingsState makes settings transactional.
type settingsState struct {
	// initial is what RESET restores, committed what a rollback restores, and pending what a commit keeps.
	initial, committed, pending *settings
	// current is pending with the effects of SET LOCAL.
	current *settings
	// reported is what the client last received.
	reported *settings
}

func (s *settingsState) endTransaction(isCommitted bool) {
	if isCommitted {
		s.committed = s.pending
	}
	s.pending, s.current = s.committed, s.committed
}

func (s *settingsState) resetAll() {
	isReadOnly := s.current.isReadOnly
	if s.pending, s.current = s.initial, s.initial; isReadOnly {
		s.current = new(*s.initial)
		s.current.isReadOnly = true
	}
}

// GetSetting implements expr.Session.
func (s *Session) GetSetting(name string) (string, error) {
	definition, err := findSetting(name)
	if err != nil {
		return "", err
	}
	value, isSet := s.settings.current.getValue(definition)
	if !isSet && strings.Contains(name, ".") && definition.defaultValue == "" {
		return "", newUnknownSettingError(name)
	}
	return value, nil
}

// SetSetting implements expr.Session.
func (s *Session) SetSetting(name, value string, isLocal bool) error {
	if err := s.confirmSnapshot(); err != nil {
		return err
	}
	state := &s.settings
	current, err := state.current.withValue(name, value)
	if err != nil {
		return err
	}
	if state.current = current; !isLocal && !strings.EqualFold(name, readOnlySetting) {
		if current, err = state.pending.withValue(name, value); err == nil {
			state.pending = current
		}
	}
	return err
}

// ReportSettings sends the client the reported settings that have changed since the last call.
func (s *Session) ReportSettings() {
	state := &s.settings
	if state.reported == state.current {
		return
	}
	for _, definition := range settingDefinitions {
		value, _ := state.current.getValue(definition)
		if state.reported != nil {
			if previous, _ := state.reported.getValue(definition); previous == value {
				continue
			}
		}
		if definition.isReported {
			s.client.SendSetting(definition.name, value)
		}
	}
	state.reported = state.current
}
