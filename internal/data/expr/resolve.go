package expr

import (
	"cmp"
	"slices"
	"strings"
	"unicode"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
)

// registry maps the name of a function or operator to its overloads.
type registry map[string][]*function

var builtins = func() registry {
	result := registry{}
	result.addIntegerFunctions()
	result.addFloatFunctions()
	result.addNumericFunctions()
	result.addHistogramFunctions()
	result.addTextFunctions()
	result.addRegexOperators(false)
	result.addByteaFunctions()
	result.addHashFunctions()
	result.addDateTimeOperators()
	result.addDateTimeFunctions()
	result.addTimeFunctions()
	result.addSessionFunctions()
	result.addLSNFunctions()
	result.addFormattingFunctions()
	result.addTextSearchFunctions()
	return result
}()

// add registers an immutable overload under each of the space-separated names.
func (r registry) add(names string, result types.Type, evaluate evaluator, parameters ...types.Type) {
	r.addFunction(names, function{result: result, evaluate: evaluate, parameters: parameters})
}

// addStable registers an overload that reads the Context.
func (r registry) addStable(names string, result types.Type, evaluate evaluator, parameters ...types.Type) {
	r.addFunction(names, function{result: result, evaluate: evaluate, parameters: parameters, volatility: stable})
}

func (r registry) addVolatile(names string, result types.Type, evaluate evaluator, parameters ...types.Type) {
	r.addFunction(names, function{result: result, evaluate: evaluate, parameters: parameters, volatility: volatile})
}

func (r registry) addFunction(names string, template function) {
	for name := range strings.FieldsSeq(names) {
		overload := template
		overload.name = name
		if !unicode.IsLetter(rune(name[0])) {
			overload.syntax = operatorSyntax
		}
		r[name] = append(r[name], &overload)
	}
}

// unsupportedFunctions are widely used in PostgreSQL. They get 0A000, where a misspelled name gets 42883.
var unsupportedFunctions = strings.Fields(`to_date to_number generate_series unnest
	regexp_replace regexp_match regexp_matches regexp_like regexp_split_to_array translate overlay
	similar_to_escape to_hex
	ts_headline ts_rewrite ts_delete ts_filter ts_stat ts_debug ts_lexize ts_parse tsquery_phrase querytree array_to_tsvector
	json_to_tsvector jsonb_to_tsvector get_current_ts_config
	sin cos tan cbrt
	justify_days justify_hours justify_interval make_timestamptz overlaps pg_typeof
	pg_current_snapshot pg_logical_slot_get_changes pg_logical_slot_peek_changes pg_logical_emit_message pg_create_physical_replication_slot`)

// NewFunction resolves a scalar function by its lower-case name without schema. That includes
// coalesce, nullif, greatest and least, the names that the parser gives to special syntax (extract,
// timezone, btrim, position, like_escape), and current_date, current_timestamp, localtimestamp,
// current_user, session_user, current_catalog and current_schema.
func NewFunction(name string, arguments []Expr) (Expr, error) {
	return CurrentVariant.NewFunction(name, arguments)
}

// NewFunction is the package's NewFunction with the variant v.
func (v Variant) NewFunction(name string, arguments []Expr) (Expr, error) {
	if call, err := v.newPolymorphicCall(name, arguments); call != nil || err != nil {
		return call, err
	}
	if target, err := types.LookupName(name, nil); err == nil && len(arguments) == 1 {
		return NewCast(arguments[0], target, Explicit)
	}
	if IsJSONFunction(name) {
		return newJSONCall(name, arguments)
	}
	if slices.Contains(unsupportedFunctions, name) {
		return nil, sqlerror.NewUnsupported("function " + name)
	}
	overload, arguments, err := resolveFunction(name, builtins[name], arguments)
	if err != nil {
		return nil, err
	}
	return v.selectVariant(overload).newSupportedCall(arguments)
}

func (f *function) newSupportedCall(operands []Expr) (Expr, error) {
	if f.evaluate == nil && f.evaluateList == nil {
		return nil, sqlerror.NewUnsupported(formatSignature(f.name, operands))
	}
	return f.newCall(operands...), nil
}

// resolveFunction chooses among overloads, and converts operands to its parameter types.
func resolveFunction(name string, overloads []*function, operands []Expr) (*function, []Expr, error) {
	candidates := selectOverloads(overloads, getTypes(operands))
	if len(candidates) == 0 {
		return nil, nil, newUndefinedFunctionError(name, operands)
	}
	if len(candidates) > 1 {
		return nil, nil, sqlerror.Newf(pgerrcode.AmbiguousFunction, "function %s is not unique", formatSignature(name, operands)).WithHint(castHint)
	}
	operands, err := candidates[0].convertOperands(operands)
	return candidates[0], operands, err
}

// NewOperator resolves an operator by name: comparisons, arithmetic, ||, and ~~, ~~*, !~~ and !~~*
// for LIKE. left is nil for a prefix operator.
func NewOperator(name string, left, right Expr) (Expr, error) {
	return CurrentVariant.NewOperator(name, left, right)
}

// NewOperator is the package's NewOperator with the variant v.
func (v Variant) NewOperator(name string, left, right Expr) (Expr, error) {
	operands := []Expr{right}
	if left != nil {
		operands = []Expr{left, right}
		if operator, ok := ParseCompareOperator(name); ok {
			return NewComparison(operator, left, right)
		}
		if operator, ok := likeOperators[name]; ok {
			return v.newLike(name, operator, left, right)
		}
		if slices.Contains(regexOperators, name) {
			operands[0] = keepPadding(left)
		}
		if call, err := newJSONOperator(name, operands); call != nil || err != nil {
			return call, err
		}
		if call, err := textSearchOperators.newTypedOperator(name, operands, hasTextSearchType); call != nil || err != nil {
			return call, err
		}
		if call, err := newPolymorphicOperator(name, left, right); call != nil || err != nil {
			return call, err
		}
	}
	if len(builtins[name]) == 0 {
		return nil, sqlerror.NewUnsupported("operator " + name)
	}
	candidates := selectOperators(builtins[name], getTypes(operands))
	if len(candidates) == 0 {
		return nil, newUndefinedOperatorError(name, operands)
	}
	if len(candidates) > 1 {
		return nil, sqlerror.Newf(pgerrcode.AmbiguousFunction, "operator is not unique: %s", formatOperation(name, operands)).WithHint(castHint)
	}
	operands, err := candidates[0].convertOperands(operands)
	if err != nil {
		return nil, err
	}
	return v.selectVariant(candidates[0]).newSupportedCall(operands)
}

// newTypedOperator returns nil unless an operand satisfies hasOwnType, and one operator of r applies.
func (r registry) newTypedOperator(name string, operands []Expr, hasOwnType func(Expr) bool) (Expr, error) {
	if !slices.ContainsFunc(operands, hasOwnType) {
		return nil, nil
	}
	candidates := selectOperators(r[name], getTypes(operands))
	if len(candidates) != 1 {
		return nil, nil
	}
	operands, err := candidates[0].convertOperands(operands)
	if err != nil {
		return nil, err
	}
	return candidates[0].newCall(operands...), nil
}

func (f *function) convertOperands(operands []Expr) ([]Expr, error) {
	results := slices.Clone(operands)
	for index, operand := range operands {
		if operand.Type().Base() != f.parameters[index] {
			var err error
			results[index], err = NewCast(operand, f.parameters[index], Implicit)
			if err != nil {
				return nil, err
			}
		}
	}
	return results, nil
}

// selectOperators first tries an Unknown operand as the type of the other one.
func selectOperators(overloads []*function, actual []types.Type) []*function {
	if index := slices.Index(actual, types.Unknown); index >= 0 && len(actual) == 2 {
		assumed := []types.Type{actual[1-index], actual[1-index]}
		for _, overload := range overloads {
			if slices.Equal(overload.parameters, assumed) {
				return []*function{overload}
			}
		}
	}
	return selectOverloads(overloads, actual)
}

// selectOverloads returns the best overloads for the actual types, by the rules in the chapter
// "Type Conversion" of PostgreSQL's manual. More than one means that the call is ambiguous.
func selectOverloads(overloads []*function, actual []types.Type) []*function {
	candidates := slices.DeleteFunc(slices.Clone(overloads), func(overload *function) bool {
		return !slices.EqualFunc(actual, overload.parameters, CanCastImplicitly)
	})
	// keepBest keeps the candidates with the most positions that satisfy isPreferred.
	keepBest := func(isPreferred func(actual, parameter types.Type) bool) {
		var best []*function
		bestScore := 0
		for _, candidate := range candidates {
			score := 0
			for index, parameter := range candidate.parameters {
				if isPreferred(actual[index], parameter) {
					score++
				}
			}
			if score > bestScore {
				best, bestScore = nil, score
			}
			if score == bestScore {
				best = append(best, candidate)
			}
		}
		candidates = best
	}
	keepBest(func(actual, parameter types.Type) bool { return actual == parameter })
	keepBest(func(actual, parameter types.Type) bool {
		return actual == parameter || actual != types.Unknown && parameter == getPreferredType(actual)
	})
	keepBest(func(actual, parameter types.Type) bool { return actual == types.Unknown && parameter.IsText() })
	for index := range actual {
		if actual[index] == types.Unknown && slices.ContainsFunc(candidates, func(candidate *function) bool {
			return getPreferredType(candidate.parameters[index]) != getPreferredType(candidates[0].parameters[index])
		}) {
			return selectByKnownType(candidates, actual)
		}
	}
	keepBest(func(actual, parameter types.Type) bool {
		return actual == types.Unknown && parameter == getPreferredType(parameter)
	})
	return candidates
}

// selectByKnownType returns the one of candidates that accepts the known operand of two in both positions, or else all.
func selectByKnownType(candidates []*function, actual []types.Type) []*function {
	if len(actual) != 2 {
		return candidates
	}
	known := cmp.Or(actual...)
	accepting := slices.DeleteFunc(slices.Clone(candidates), func(candidate *function) bool {
		return !slices.EqualFunc([]types.Type{known, known}, candidate.parameters, CanCastImplicitly)
	})
	if len(accepting) == 1 {
		return accepting
	}
	return candidates
}

// getPreferredType returns the type that represents the category of t.
func getPreferredType(t types.Type) types.Type {
	switch {
	case t.IsNumber():
		return types.Float8
	case t.IsText():
		return types.Text
	case t.IsDateTime() || t == types.Time:
		return types.TimestampTZ
	}
	return t
}

func getTypes(operands []Expr) []types.Type {
	result := make([]types.Type, len(operands))
	for index, operand := range operands {
		result[index] = operand.Type().Base()
	}
	return result
}

const castHint = "You might need to add explicit type casts."

func formatSignature(name string, operands []Expr) string {
	typeNames := make([]string, len(operands))
	for index, operandType := range getTypes(operands) {
		typeNames[index] = operandType.String()
	}
	return name + "(" + strings.Join(typeNames, ", ") + ")"
}

func formatOperation(name string, operands []Expr) string {
	operandTypes := getTypes(operands)
	if len(operands) == 1 {
		return name + " " + operandTypes[0].String()
	}
	return operandTypes[0].String() + " " + name + " " + operandTypes[1].String()
}

func newUndefinedFunctionError(name string, operands []Expr) error {
	return sqlerror.Newf(pgerrcode.UndefinedFunction, "function %s does not exist", formatSignature(name, operands)).WithHint(castHint)
}

func newUndefinedOperatorError(name string, operands []Expr) error {
	return sqlerror.Newf(pgerrcode.UndefinedFunction, "operator does not exist: %s", formatOperation(name, operands)).WithHint(castHint)
}
