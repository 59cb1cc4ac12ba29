package settings

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/data/types/textsearch"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

const (
	// maxSettingCount and maxSettingBytes bound the custom settings, which applications may invent.
	maxSettingCount = 256
	maxSettingBytes = 4 << 10
	entryBytes      = 64
	// maxCustomNameCount bounds the names that stay defined after their values have ended.
	maxCustomNameCount = 10_000
)

// Values is an immutable set of values. The fields repeat those that statements read.
type Values struct {
	// values has the values that differ from their definition's default, by lower-case name.
	values map[string]string
	// customNames is the one mutable part, and belongs to the session. It has each custom setting that has been set, which
	// stays defined when its value is rolled back.
	customNames            map[string]bool
	sizeBytes              int
	StatementTimeout       time.Duration
	IdleTransactionTimeout time.Duration
	ReplicationTimeout     time.Duration
	MemoryBudgetBytes      int
	// TempFileLimitBytes is -1 for no limit.
	TempFileLimitBytes  int64
	MaxBatchRows        int
	MaxTransactionBytes int
	Location            *time.Location
	LockTimeout         time.Duration
	SearchPath          catalog.SearchPathSetting
	RoleName            string
	// RoleID is the role that had RoleName when that was set, or 0 until PinRole.
	RoleID uint32
	// IsReplica turns the checks and actions of foreign keys off.
	IsReplica bool
	// ReadTime is nil unless queries read the past.
	ReadTime                *time.Time
	hasISOIntervals         bool
	textSearchConfiguration textsearch.Configuration
	// isStandby describes the cluster at present.
	isStandby func() bool
	TransactionModes
}

var defaultValues = newDefaultValues()

func newDefaultValues() *Values {
	result := &Values{values: map[string]string{}, isStandby: func() bool { return false }}
	for _, setting := range definitions {
		if setting.apply == nil {
			continue
		}
		if _, err := setting.apply(result, setting.defaultValue); err != nil {
			panic("invalid default of setting " + setting.name + ": " + err.Error())
		}
	}
	return result
}

// getValue returns the value of a setting. isSet is false if that is its definition's default.
func (s *Values) getValue(setting definition) (value string, isSet bool) {
	switch setting.name {
	case readOnlySetting:
		return formatBoolean(s.IsReadOnly || s.isStandby()), true
	case standbySetting:
		return formatBoolean(s.isStandby()), false
	case isolationSetting:
		return s.isolationLevel, true
	}
	value, isSet = s.values[strings.ToLower(setting.name)]
	if !isSet {
		value = setting.defaultValue
	}
	return value, isSet
}

// withValue returns a copy of s in which name has value.
func (s *Values) withValue(name, value string) (*Values, error) {
	setting, err := findSetting(name)
	switch {
	case err != nil:
		return nil, err
	case setting.apply == nil:
		return nil, sqlerror.Newf(pgerrcode.CantChangeRuntimeParam, `parameter "%s" cannot be changed`, setting.name)
	case len(name)+len(value) > maxSettingBytes && (setting.name != catalog.LegacyDefinitionsSetting || len(value) > catalog.MaxLegacyDefinitionsBytes) ||
		len(s.values) >= maxSettingCount:
		return nil, sqlerror.Newf(pgerrcode.ProgramLimitExceeded, "a session can have %d settings of up to %d bytes", maxSettingCount, maxSettingBytes)
	}
	result := *s
	canonical, err := setting.apply(&result, value)
	if err != nil {
		cause := sqlerror.Convert(err)
		code := pgerrcode.InvalidParameterValue
		if cause.Code == pgerrcode.FeatureNotSupported {
			code = cause.Code
		}
		return nil, sqlerror.Newf(code, `invalid value for parameter "%s": "%s"`, setting.name, value).WithDetail(cause.Message)
	}
	return result.withText(setting.name, canonical), nil
}

// withText returns a copy of s in which name has the canonical value text. It changes no field that repeats the value.
func (s *Values) withText(name, text string) *Values {
	result := *s
	result.values = maps.Clone(s.values)
	result.values[strings.ToLower(name)] = strings.Clone(text)
	result.sizeBytes = 0
	for name, value := range result.values {
		result.sizeBytes += entryBytes + len(name) + len(value)
	}
	return &result
}

// Get returns the value of the setting name.
func (s *Values) Get(name string) (string, error) {
	setting, err := findSetting(name)
	if err != nil {
		return "", err
	}
	value, isSet := s.getValue(setting)
	if !isSet && setting.name != readTimeSetting && strings.Contains(name, ".") && setting.defaultValue == "" && !s.customNames[strings.ToLower(name)] {
		return "", newUnknownSettingError(name)
	}
	return value, nil
}

// List returns the name and value of every defined setting.
func (s *Values) List() (list [][2]string) {
	for _, setting := range definitions {
		value, _ := s.getValue(setting)
		list = append(list, [2]string{setting.name, value})
	}
	return list
}

// NewEnvironment returns the environment of a statement whose transaction began at transactionTime.
func (s *Values) NewEnvironment(transactionTime int64) types.Environment {
	return types.Environment{
		Location: s.Location, TransactionTime: transactionTime, HasISOIntervals: s.hasISOIntervals, TextSearchConfiguration: s.textSearchConfiguration,
	}
}

// GetApplicationName returns the value of application_name.
func (s *Values) GetApplicationName() string { return s.values["application_name"] }

// IsSeveritySent reports whether client_min_messages admits a severity below ERROR.
func (s *Values) IsSeveritySent(severity string) bool {
	levels := []string{"debug", "log", "notice", "warning", "error", "info"}
	return slices.Index(levels, strings.ToLower(severity)) >= slices.Index(levels, cmp.Or(s.values["client_min_messages"], "notice"))
}
