package expr

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/types"
)

var errInterrupted = errors.New("interrupted")

// countingInterrupter fails once it has passed remainingCount checks.
type countingInterrupter struct{ remainingCount int }

func (i *countingInterrupter) CheckInterrupt() error {
	if i.remainingCount--; i.remainingCount < 0 {
		return errInterrupted
	}
	return nil
}

func mustBuild(node Expr, err error) Expr {
	if err != nil {
		panic(err)
	}
	return node
}

func newTextLiteral(text string) Expr { return NewConstant(types.NewText(text), types.Text) }

func TestLongEvaluationIsInterrupted(t *testing.T) {
	// The operands are too small to reach a check, so each call needs one within its own work.
	text := newTextLiteral(strings.Repeat("a", 200_000))
	document := NewConstant(types.NewText("["+strings.Repeat("1, ", 30_000)+"1]"), types.JSONB)
	documents := NewConstant(types.NewBytes([]byte(strings.Repeat(types.NewArray([]types.Datum{types.NewText("1")}).Text(), 50_000))), types.JSONB.Array())
	number := mustBuild(ParseNumberLiteral("1e131071"))
	root := mustBuild(NewFunction("sqrt", []Expr{number}))
	for name, node := range map[string]Expr{
		"LIKE":           mustBuild(NewOperator("~~", text, newTextLiteral("%"+strings.Repeat("a_", 50_000)+"b%"))),
		"regex":          mustBuild(NewOperator("~", text, newTextLiteral(strings.Repeat("a{200}", 100)+"b"))),
		"ANY":            mustBuild(NewQuantified("=", false, document, documents)),
		"array_position": mustBuild(NewFunction("array_position", []Expr{documents, document})),
		"array_remove":   mustBuild(NewFunction("array_remove", []Expr{documents, document})),
		"format":         mustBuild(NewFormatCall([]Expr{newTextLiteral(strings.Repeat("%1$s", 100_000)), newTextLiteral("")}, nil)),
		"numeric":        mustBuild(NewOperator("-", mustBuild(NewOperator("*", root, root)), number)),
	} {
		_, err := node.Eval(&Context{Interrupter: &countingInterrupter{remainingCount: 2}}, nil)
		require.ErrorIs(t, err, errInterrupted, name)
	}
}

func TestInterruptibleRegexFindsMatchAtEnd(t *testing.T) {
	text := strings.Repeat("é", 1_000_000) + "needle in the text"
	for pattern, expected := range map[string]bool{"needle in the text$": true, "^needle in the text": false, "needle in the texts": false} {
		result, err := mustBuild(NewOperator("~", newTextLiteral(text), newTextLiteral(pattern))).Eval(&Context{}, nil)
		require.NoError(t, err)
		require.Equal(t, expected, result.Bool(), pattern)
	}
}

func TestTrimWithLongCutset(t *testing.T) {
	// At this size, a search of the cutset for each character outlasts the timeout of the test binary.
	const characterCount = 8_000_000
	operands := []Expr{newTextLiteral(strings.Repeat("é", characterCount) + "xéxà"), newTextLiteral(strings.Repeat("à", characterCount) + "é")}
	result, err := mustBuild(NewFunction("btrim", operands)).Eval(&Context{}, nil)
	require.NoError(t, err)
	require.Equal(t, "xéx", result.Text())
}

func TestFailedNumericOperationCountsNoWork(t *testing.T) {
	zero := mustBuild(ParseNumberLiteral("0.0"))
	_, err := mustBuild(NewOperator("/", zero, zero)).Eval(&Context{}, nil)
	require.ErrorContains(t, err, "division by zero")
}
