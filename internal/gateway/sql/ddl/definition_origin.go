package ddl

import (
	"strings"

	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
)

// isListedAsLegacy reports whether the dump that the session loads has key in its catalog.LegacyDefinitionsSetting.
func (s *statement) isListedAsLegacy(key string) bool {
	return s.isInDumpMode() && strings.Contains(s.getSetting(catalog.LegacyDefinitionsSetting), key)
}

// newDefiner returns the definer for a definition of the statement. key is its item in catalog.LegacyDefinitionsSetting.
func (s *statement) newDefiner(key string) planner.Definer {
	definer := planner.Definer{Context: s.evaluation}
	switch {
	case s.isListedAsLegacy(key) || s.isInDumpMode() && s.getSetting(catalog.LegacyDefinitionsSetting) == catalog.AllDefinitions:
		definer.Origin = planner.OriginLegacy
	case s.isInDumpMode():
		definer.Origin = planner.OriginDump
	}
	return definer
}

// newRedefiner returns the definer that binds previous again, with its variant, after a change of a column's type.
func (s *statement) newRedefiner(previous catalog.Definition) planner.Definer {
	if previous.IsLegacy() {
		return planner.Definer{Context: s.evaluation, Origin: planner.OriginLegacy}
	}
	return planner.Definer{Context: s.evaluation, Origin: planner.OriginDump}
}
