package expr

import (
	"slices"
	"strings"

	"ordex.invalid/ordex.git/internal/data/types"
)

// Variant selects the results of the functions that have changed between releases. They differ only for rare arguments,
// but the keys of stored indexes and the validity of stored rows depend on them. Descriptors store its value.
type Variant string

const (
	// CurrentVariant gives PostgreSQL's results. All statements use it.
	CurrentVariant Variant = ""
	// LegacyVariant gives the results of release 0.2.
	LegacyVariant Variant = "0.2"
)

// The variants of timezone are equal, but release 0.2 computed index keys with the zone rules of each machine.
var namesWithVariants = strings.Fields("timezone lower upper initcap ~~* !~~* ~ !~ ~* !~* ^ power pow concat_ws")

// correctedFunctions had wrong results for rare arguments in release 0.2, which LegacyVariant does not repeat.
var correctedFunctions = strings.Fields("width_bucket ~ !~ ~* !~*")

// HasVariants reports whether the Variant can affect a call of a function or operator.
func HasVariants(name string, argumentCount int) bool {
	return name == "date_trunc" && argumentCount == 3 || slices.Contains(namesWithVariants, name)
}

// addLegacyVariant gives a variant to the latest overload of each of the space-separated names.
func (r registry) addLegacyVariant(names string, evaluate evaluator) {
	for name := range strings.FieldsSeq(names) {
		overload := r[name][len(r[name])-1]
		variant := *overload
		variant.evaluate, variant.isLegacy = evaluate, true
		overload.legacyVariant = &variant
	}
}

func (v Variant) selectVariant(overload *function) *function {
	if v == LegacyVariant && overload.legacyVariant != nil {
		return overload.legacyVariant
	}
	return overload
}

// getVariant reports whether the Variant affects node itself, and whether node has the legacy one.
func getVariant(node Expr) (hasVariants, isLegacy bool) {
	switch node := node.(type) {
	case *Call:
		return node.function.isLegacy || node.function.legacyVariant != nil, node.function.isLegacy
	case *Like:
		return node.IgnoreCase, node.IgnoreCase && node.IsLegacy
	}
	return false, false
}

// MayDifferFromLegacyResult reports whether release 0.2 may have computed a result of root that no Variant gives.
func MayDifferFromLegacyResult(root Expr) bool {
	return containsNode(root, func(node Expr) bool {
		call, isCall := node.(*Call)
		if !isCall {
			return false
		}
		isCharCast := StripCast(call) != node && (call.Type().Kind == types.KindChar || call.Arguments[0].Type().Kind == types.KindChar)
		return isCharCast || call.getZoneName() != nil || slices.Contains(correctedFunctions, call.function.name)
	})
}

// ConvertToLegacyMapping returns the legacy variant of a call of lower or upper, and nil for any other node. The two
// variants are equal to the same texts, among those that satisfy NewLegacyMappingTest.
func ConvertToLegacyMapping(node Expr) Expr {
	call, isCall := node.(*Call)
	if !isCall || call.function.legacyVariant == nil || call.function.name != "lower" && call.function.name != "upper" {
		return nil
	}
	return &Call{Arguments: call.Arguments, function: call.function.legacyVariant}
}

// NewLegacyMappingTest returns the condition that no element of texts has a letter whose case the variants map differently.
func NewLegacyMappingTest(texts Expr) Expr {
	return (&function{name: "has_legacy_cases", result: types.Bool, evaluate: func(_ *Context, values arguments) (types.Datum, error) {
		for text := range values[0].Elements() {
			if strings.ContainsFunc(text.Text(), isInAddedCasePair) {
				return types.NewBool(false), nil
			}
		}
		return types.NewBool(true), nil
	}}).newCall(texts)
}
