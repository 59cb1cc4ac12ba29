// Package settings holds the run-time settings of a session: their definitions, values and transactional changes.
package settings

import (
	"maps"
	"slices"
	"strings"

	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// State holds the settings of one session, and makes their changes transactional.
type State struct {
	// Current has the values in effect: pending with the effects of SET LOCAL.
	Current *Values
	// CheckSuperuser tests the current role before Set gives a value that needs one. If it is nil, every value is allowed.
	CheckSuperuser func(action string) error
	// initial is what RESET restores, committed what a rollback restores, and pending what a commit keeps.
	initial, committed, pending *Values
	// reported is what the client last received.
	reported      *Values
	areModesFixed bool
	// customNameBytes is the size of Values.customNames.
	customNameBytes int
}

// Savepoint is the part of a State that ROLLBACK TO restores.
type Savepoint struct{ pending, current *Values }

// NewState returns the defaults, overridden by each of layers in turn.
func NewState(layers ...map[string]string) (*State, error) {
	return newState(new(*defaultValues), layers)
}

// NewSessionState is NewState for a role that has logged in. The privilege for a default was checked when it was stored.
func NewSessionState(role *catalog.Object, isStandby func() bool, databaseSettings, startupSettings map[string]string) (*State, error) {
	principal := catalog.Principal{IsSuperuser: role.Role.IsSuperuser}
	for name, value := range startupSettings {
		// newState applies the name in lower case.
		if err := CheckPrivilege(strings.ToLower(name), value, principal.CheckSuperuser); err != nil {
			return nil, err
		}
	}
	initial := *defaultValues
	initial.isStandby = isStandby
	initial.values = map[string]string{sessionUserSetting: role.Name, superuserSetting: formatBoolean(role.Role.IsSuperuser)}
	return newState(&initial, []map[string]string{databaseSettings, role.Role.GetEffectiveSettings(), startupSettings})
}

func newState(initial *Values, layers []map[string]string) (*State, error) {
	initial.customNames = map[string]bool{}
	// A value that a later layer overrides is not validated, so that a client can log in despite an invalid default.
	values := map[string]string{}
	for _, overrides := range layers {
		for name, value := range overrides {
			values[strings.ToLower(name)] = value
		}
	}
	names := slices.Sorted(maps.Keys(values))
	if slices.Contains(names, readTimeSetting) {
		// Its value depends on the time zone.
		names = append(names, readTimeSetting)
	}
	for _, name := range names {
		var err error
		initial, err = initial.withValue(name, values[name])
		if err != nil {
			return nil, err
		}
	}
	return &State{initial: initial, committed: initial, pending: initial, Current: initial}, nil
}

// CheckPrivilege calls checkSuperuser if only a superuser may give the setting the value.
func CheckPrivilege(name, value string, checkSuperuser func(action string) error) error {
	if !strings.EqualFold(name, catalog.ReplicationRoleSetting) || strings.ToLower(value) != catalog.ReplicaValue {
		return nil
	}
	return checkSuperuser(`set parameter "` + catalog.ReplicationRoleSetting + `"`)
}

// Set changes a setting for the session or, if isLocal is set, for the transaction.
func (s *State) Set(name, value string, isLocal bool) error {
	if s.CheckSuperuser != nil {
		if err := CheckPrivilege(name, value, s.CheckSuperuser); err != nil {
			return err
		}
	}
	if err := s.setValue(name, value, isLocal); err != nil || !strings.EqualFold(name, sessionUserSetting) {
		return err
	}
	return s.setValue(roleSetting, NoRole, isLocal)
}

// Reset is Set with the value that the setting had when the session began.
func (s *State) Reset(name string, isLocal bool) error {
	setting, err := findSetting(name)
	if err != nil {
		return err
	}
	if setting.name == roleSetting {
		return s.restoreRole(s.initial, isLocal)
	}
	value, _ := s.initial.getValue(setting)
	if err := s.setValue(name, value, isLocal); err != nil || setting.name != sessionUserSetting {
		return err
	}
	return s.Reset(roleSetting, isLocal)
}

// PinRole follows a change of the setting role. The session keeps the role with the ID, whatever its name becomes.
func (s *State) PinRole(roleID uint32) {
	name := s.Current.RoleName
	for _, values := range []**Values{&s.initial, &s.committed, &s.pending, &s.Current} {
		if (*values).RoleName == name && (*values).RoleID == 0 && roleID != 0 && name != NoRole {
			*values = new(**values)
			(*values).RoleID = roleID
		}
	}
}

func (s *State) restoreRole(source *Values, isLocal bool) error {
	err := s.setValue(roleSetting, source.RoleName, isLocal)
	if err == nil {
		s.PinRole(source.RoleID)
	}
	return err
}

// SetSuperuser makes is_superuser describe the current role.
func (s *State) SetSuperuser(isSuperuser bool) {
	value := formatBoolean(isSuperuser)
	if s.Current.values[superuserSetting] == value {
		return
	}
	if s.pending.RoleName == s.Current.RoleName {
		s.pending = s.pending.withText(superuserSetting, value)
	}
	s.Current = s.Current.withText(superuserSetting, value)
}

func (s *State) setValue(name, value string, isLocal bool) error {
	current, err := s.Current.withValue(name, value)
	if err != nil {
		return err
	}
	if isTransactionMode(name) {
		isLocal = true
	} else {
		current.TransactionModes = s.Current.TransactionModes
	}
	if err := s.checkModeChange(current.TransactionModes); err != nil {
		return err
	}
	s.Current = current
	if key := strings.ToLower(name); strings.Contains(key, ".") && !current.customNames[key] && len(current.customNames) < maxCustomNameCount {
		current.customNames[strings.Clone(key)] = true
		s.customNameBytes += entryBytes + len(key)
	}
	if isLocal {
		return nil
	}
	if strings.EqualFold(name, readTimeSetting) {
		// The text as given may depend on the clock, or on a time zone from SET LOCAL.
		value = current.values[readTimeSetting]
	}
	pending, err := s.pending.withValue(name, value)
	if err == nil {
		s.pending = pending
	}
	return err
}

// ResetAll restores the initial values, except the modes of the current transaction.
func (s *State) ResetAll() {
	modes := s.Current.TransactionModes
	s.pending, s.Current = s.initial, new(*s.initial)
	s.Current.TransactionModes = modes
}

// EndTransaction keeps or discards the transaction's changes.
func (s *State) EndTransaction(isCommitted bool) {
	if isCommitted {
		s.committed = s.pending
	}
	s.pending, s.Current = s.committed, s.committed
	s.areModesFixed = false
}

// GetSavepoint returns the argument with which RollBackTo restores the current values.
func (s *State) GetSavepoint() Savepoint { return Savepoint{pending: s.pending, current: s.Current} }

// RollBackTo discards the changes since target.
func (s *State) RollBackTo(target Savepoint) { s.pending, s.Current = target.pending, target.current }

// Release follows the release of target. As in PostgreSQL, READ ONLY ends with the savepoint in which it was set.
func (s *State) Release(target Savepoint) {
	if s.Current.IsReadOnly != target.current.IsReadOnly {
		s.Current = new(*s.Current)
		s.Current.IsReadOnly = target.current.IsReadOnly
	}
}

// ReportChanges calls send for each reported setting that has changed since the last call.
func (s *State) ReportChanges(send func(name, value string)) {
	if s.reported == s.Current {
		return
	}
	for _, setting := range definitions {
		value, _ := s.Current.getValue(setting)
		if s.reported != nil {
			if previous, _ := s.reported.getValue(setting); previous == value {
				continue
			}
		}
		if setting.isReported {
			send(setting.name, value)
		}
	}
	s.reported = s.Current
}

// GetSizeBytes estimates the memory of s.
func (s *State) GetSizeBytes() int { return s.GetValueBytes() + s.customNameBytes }

// GetValueBytes estimates the memory of the distinct sets of values, which a Savepoint can retain.
func (s *State) GetValueBytes() (sizeBytes int) {
	sets := [...]*Values{s.initial, s.committed, s.pending, s.Current}
	for _, values := range slices.Compact(sets[:]) {
		sizeBytes += values.sizeBytes
	}
	return sizeBytes
}
