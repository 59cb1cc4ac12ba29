package expr

import (
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/types"
)

func TestSubstringDoesNotRetainComputedArgument(t *testing.T) {
	row := []types.Datum{types.NewText(strings.Repeat("a", 100_000))}
	column, one := NewColumn(0, "note", types.Text), NewConstant(types.NewInt(1), types.Int4)
	computed := mustBuild(NewFunction("btrim", []Expr{column})) // It returns its argument, whose address the test knows.
	for argument, isShared := range map[Expr]bool{column: true, computed: false} {
		result, err := mustBuild(NewFunction("left", []Expr{argument, one})).Eval(&Context{}, row)
		require.NoError(t, err)
		require.Equal(t, "a", result.Text())
		require.Equal(t, isShared, unsafe.SliceData(result.Bytes()) == unsafe.SliceData(row[0].Bytes()))
	}
}

// An index may have an entry for the row, which a deletion must be able to compute.
func TestIndexExpressionAdmitsWorkspace(t *testing.T) {
	row := []types.Datum{types.NewText("{" + strings.Repeat(`"":0,`, 700_000) + `"":1}`)}
	result, err := mustBuild(NewCast(NewColumn(0, "note", types.Text), types.JSONB, Explicit)).Eval(NewIndexContext(), row)
	require.NoError(t, err)
	require.Equal(t, `{"": 1}`, result.Text())
}
