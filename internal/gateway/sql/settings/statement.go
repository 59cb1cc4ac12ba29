package settings

import (
	"cmp"
	"maps"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/data/types/datetime"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// formatSettingValue returns the text of the arguments of SET.
func formatSettingValue(arguments []*pg.Node) (string, error) {
	if cast := arguments[0].GetTypeCast(); cast != nil {
		return formatZoneInterval(cast.Arg.GetAConst().GetSval().GetSval(), cast.TypeName.Typmods)
	}
	values := make([]string, len(arguments))
	for i, argument := range arguments {
		switch value := argument.GetAConst().GetVal().(type) {
		case *pg.A_Const_Sval:
			values[i] = value.Sval.Sval
		case *pg.A_Const_Ival:
			values[i] = strconv.Itoa(int(value.Ival.Ival))
		case *pg.A_Const_Fval:
			values[i] = value.Fval.Fval
		default:
			return "", sqlerror.NewUnsupported("SET with a value that is not a string or a number")
		}
	}
	return strings.Join(values, ", "), nil
}

func formatSearchPath(arguments []*pg.Node) string {
	names := make([]string, len(arguments))
	for i, argument := range arguments {
		names[i] = catalog.QuoteName(argument.GetAConst().GetSval().GetSval())
	}
	return strings.Join(names, ", ")
}

// formatZoneInterval converts the argument of SET TIME ZONE INTERVAL to hours east of UTC.
func formatZoneInterval(text string, modifiers []*pg.Node) (string, error) {
	// The first modifier has a bit for each field. The last field is the unit of a bare number, and the precision.
	const hourField, minuteField = 1 << 10, 1 << 11
	intervalType, fields := types.Interval, int32(0)
	if len(modifiers) > 0 {
		fields = modifiers[0].GetAConst().GetIval().GetIval()
	}
	if fields == hourField|minuteField {
		fields = minuteField
	}
	if fields == hourField || fields == minuteField {
		intervalType, _ = types.LookupName("interval", []int32{fields}) // Both are valid.
	}
	value, err := types.ParseText(intervalType, text, nil)
	if err == nil {
		value, err = intervalType.ApplyModifier(value, true)
	}
	if err != nil {
		return "", err
	}
	offset := value.Interval()
	if offset.Days != 0 || offset.Months != 0 {
		return "", sqlerror.Newf(pgerrcode.InvalidParameterValue, `time zone interval "%s" must not have days or months`, text)
	}
	return strconv.FormatFloat(float64(offset.Microseconds)/float64(datetime.Hour), 'f', -1, 64), nil
}

// Apply runs SET or RESET.
func (s *State) Apply(node *pg.VariableSetStmt) error {
	switch node.Kind {
	case pg.VariableSetKind_VAR_SET_VALUE:
		value, err := formatSettingValue(node.Args)
		if err != nil {
			return err
		}
		if node.Name == searchPathSetting {
			value = formatSearchPath(node.Args)
		}
		return s.Set(node.Name, value, node.IsLocal)
	case pg.VariableSetKind_VAR_SET_MULTI:
		if node.Name == SnapshotClause {
			return sqlerror.NewUnsupported("SET TRANSACTION SNAPSHOT as a default")
		}
		return s.SetTransactionModes(node.Args, node.Name == "TRANSACTION")
	case pg.VariableSetKind_VAR_RESET_ALL:
		// As in PostgreSQL, only RESET ROLE and DISCARD ALL end SET ROLE.
		pending, current := s.pending, s.Current
		s.ResetAll()
		return cmp.Or(s.restoreRole(pending, false), s.restoreRole(current, true))
	case pg.VariableSetKind_VAR_SET_CURRENT:
		return sqlerror.NewUnsupported("SET FROM CURRENT")
	}
	return s.Reset(node.Name, node.IsLocal)
}

// SetTransactionModes applies the modes of BEGIN, SET TRANSACTION or, unless isCurrent is set, SET SESSION CHARACTERISTICS.
func (s *State) SetTransactionModes(modes []*pg.Node, isCurrent bool) error {
	for _, element := range modes {
		mode := element.GetDefElem()
		value, err := formatSettingValue([]*pg.Node{mode.Arg})
		switch {
		case err != nil || !isTransactionMode(mode.Defname):
		case !isCurrent:
			err = s.Set("default_"+mode.Defname, value, false)
		case value != s.Current.isolationLevel:
			err = s.Set(mode.Defname, value, true)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ApplyToDefaults returns a copy of the database's settings with the change of ALTER DATABASE.
func ApplyToDefaults(defaults map[string]string, node *pg.VariableSetStmt) (map[string]string, error) {
	state, err := NewState(defaults, nil)
	switch {
	case node.Kind == pg.VariableSetKind_VAR_RESET_ALL:
		return nil, nil
	case err != nil:
		return nil, err
	case node.Kind == pg.VariableSetKind_VAR_SET_MULTI || isTransactionMode(node.Name):
		return nil, sqlerror.NewUnsupported("a transaction mode as a setting of the database").WithHint("Set " + defaultIsolationSetting + " or " + defaultReadOnlySetting + ".")
	}
	if err := state.Apply(node); err != nil {
		return nil, err
	}
	values := maps.Clone(state.Current.values)
	if node.Kind != pg.VariableSetKind_VAR_SET_VALUE {
		delete(values, strings.ToLower(node.Name))
	}
	return MergeDefaults(values, nil)
}

// MergeDefaults returns a copy of the database's settings in which overrides replace defaults of the same name.
func MergeDefaults(defaults, overrides map[string]string) (map[string]string, error) {
	values := map[string]string{}
	maps.Copy(values, defaults)
	maps.Copy(values, overrides)
	// Otherwise a startup message with settings of its own could be refused.
	if len(values) > maxSettingCount/2 {
		return nil, sqlerror.Newf(pgerrcode.ProgramLimitExceeded, "the database can have %d settings", maxSettingCount/2)
	}
	return values, nil
}
