package planner

import (
	"bytes"
	"cmp"
	"regexp"
	"slices"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

// assignedTypes has the types that the quoted literals of a syntax tree get in binding. BETWEEN and IN can give one several.
type assignedTypes map[*pg.A_Const]*[]types.Type

// trackLiterals makes b record the types of the quoted literals in root.
func (b *binder) trackLiterals(root *pg.Node) {
	b.assignedTypes = assignedTypes{}
	syntaxtree.Walk(root, func(node *pg.Node) bool {
		if node.GetAConst().GetSval() != nil {
			b.assignedTypes[node.GetAConst()] = new([]types.Type)
		}
		return true
	})
}

// resolveTimes replaces each selected date or time literal by a text that has, in every session, the value that the
// literal has in ctx. Stored SQL is parsed again for each use, so a literal must not depend on the zone or the clock.
func (a assignedTypes) resolveTimes(ctx *expr.Context, isSelected func(literal types.Datum, target types.Type) bool) error {
	for literal, assigned := range a {
		text := literal.GetSval()
		if !slices.ContainsFunc(*assigned, func(t types.Type) bool { return isSelected(types.NewText(text.Sval), t) }) {
			continue
		}
		resolved, err := resolveTime(&ctx.Environment, text.Sval, *assigned)
		if err != nil {
			return addPosition(err, literal.Location)
		}
		if resolved == "" {
			return newUnsupportedError(literal.Location, "storing a time literal that is also read as another type")
		}
		text.Sval = resolved
	}
	return nil
}

// resolveTime returns "" if no text keeps the value for each of targets. It writes a timestamptz with the session's
// offset, so that it also reads as the same date or timestamp.
func resolveTime(environment *types.Environment, text string, targets []types.Type) (string, error) {
	widest := findWidestType(targets)
	value, err := types.ParseText(widest, text, environment)
	if err != nil {
		return "", err
	}
	candidates := []string{string(types.GetOutputFunc(widest, types.TextFormat)(nil, value, environment))}
	// A local time in a daylight-saving gap is printed as a later one, so it needs the offset with which it was read.
	if local, err := types.ParseText(types.Timestamp, text, environment); err == nil && widest.Base() == types.TimestampTZ {
		offset := time.Duration(local.Int()-value.Int()) * time.Microsecond
		candidates = append(candidates, types.FormatText(types.Timestamp, local)+time.Time{}.In(time.FixedZone("", int(offset.Seconds()))).Format("-07:00:00"))
	}
	for _, candidate := range candidates {
		if !slices.ContainsFunc(targets, func(target types.Type) bool {
			expected, expectedError := types.ParseText(target, text, environment)
			actual, err := types.ParseText(target, candidate, environment)
			return err != nil || expectedError != nil || !bytes.Equal(expected.AppendPacked(nil), actual.AppendPacked(nil))
		}) {
			return candidate, nil
		}
	}
	return "", nil
}

func findWidestType(targets []types.Type) types.Type {
	return slices.MaxFunc(targets, func(a, b types.Type) int { return cmp.Compare(a.Kind, b.Kind) })
}

var clockWordPattern = regexp.MustCompile(`(?i)now|today|tomorrow|yesterday`)

func readsClock(literal types.Datum, target types.Type) bool {
	return clockWordPattern.MatchString(literal.Text()) && expr.DependsOnSession(literal, target)
}

// castClockLiterals gives each literal in root that reads the clock as one type a cast through text, so that its
// printed form keeps reading the clock in any new definition.
func (a assignedTypes) castClockLiterals(root *pg.Node) {
	syntaxtree.Walk(root, func(node *pg.Node) bool {
		assigned := a[node.GetAConst()]
		if assigned == nil || len(*assigned) == 0 {
			return true
		}
		target := (*assigned)[0].Base()
		if readsClock(types.NewText(node.GetAConst().GetSval().Sval), target) &&
			!slices.ContainsFunc(*assigned, func(other types.Type) bool { return other.Base() != target }) {
			wrapInCast(node, "text")
			wrapInCast(node, target.FormatCastName())
		}
		return false
	})
}
