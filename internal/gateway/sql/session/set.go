package session

import (
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
)

// showAllName is the name that the parser gives to SHOW ALL.
const showAllName = "all"

// formatSettingValue returns the text of the arguments of SET.
func formatSettingValue(arguments []*pg.Node) (string, error) {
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

func (s *Session) runSet(p *portal, node *pg.VariableSetStmt) error {
	p.command = "SET"
	switch node.Kind {
	case pg.VariableSetKind_VAR_SET_VALUE:
		value, err := formatSettingValue(node.Args)
		if err != nil {
			return err
		}
		return s.SetSetting(node.Name, value, node.IsLocal)
	case pg.VariableSetKind_VAR_SET_MULTI:
		if node.Name == "TRANSACTION SNAPSHOT" {
			return sqlerror.NewUnsupported("SET TRANSACTION SNAPSHOT")
		}
		return s.setTransactionModes(node.Args, node.Name == "TRANSACTION")
	case pg.VariableSetKind_VAR_RESET_ALL:
		p.command = "RESET"
		s.settings.resetAll()
		return nil
	case pg.VariableSetKind_VAR_SET_CURRENT:
		return sqlerror.NewUnsupported("SET FROM CURRENT")
	case pg.VariableSetKind_VAR_RESET:
		p.command = "RESET"
	}
	definition, err := findSetting(node.Name)
	if err != nil {
		return err
	}
	value, _ := s.settings.initial.getValue(definition)
	return s.SetSetting(node.Name, value, node.IsLocal)
}

// setTransactionModes applies the modes of BEGIN, SET TRANSACTION or, unless isCurrent is set, SET SESSION CHARACTERISTICS.
func (s *Session) setTransactionModes(modes []*pg.Node, isCurrent bool) error {
	for _, element := range modes {
		mode := element.GetDefElem()
		value, err := formatSettingValue([]*pg.Node{mode.Arg})
		switch {
		case err != nil:
		case mode.Defname == "transaction_isolation":
			_, err = applyIsolationLevel(nil, value)
		case mode.Defname == readOnlySetting && isCurrent:
			if (value == "1") != s.settings.current.isReadOnly {
				err = s.SetSetting(readOnlySetting, value, true)
			}
		case mode.Defname == readOnlySetting:
			err = s.SetSetting(defaultReadOnlySetting, value, false)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func describeShow(name string) []planner.ResultColumn {
	if name == showAllName {
		return newTextColumns("name", "setting")
	}
	if definition, err := findSetting(name); err == nil {
		name = definition.name
	}
	return newTextColumns(name)
}

func (s *Session) runShow(p *portal, name string) error {
	if p.command, p.columns = "SHOW", describeShow(name); name != showAllName {
		value, err := s.GetSetting(name)
		if err != nil {
			return err
		}
		return s.holdTextRows(&p.held, value)
	}
	for _, setting := range s.listSettings() {
		if err := s.holdRow(&p.held, []types.Datum{types.NewText(setting[0]), types.NewText(setting[1])}); err != nil {
			return err
		}
	}
	return nil
}

// listSettings returns the name and value of every defined setting.
func (s *Session) listSettings() (list [][2]string) {
	for _, definition := range settingDefinitions {
		value, _ := s.settings.current.getValue(definition)
		list = append(list, [2]string{definition.name, value})
	}
	return list
}
