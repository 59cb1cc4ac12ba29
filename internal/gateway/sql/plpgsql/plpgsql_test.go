package plpgsql

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
)

// boundedHost has no tables, and cancels a body after some statements.
type boundedHost struct{ checkCount int }

func (*boundedHost) RunStatement(Statement, RowVisitor) (Result, error) { return Result{}, nil }
func (*boundedHost) PrepareContext(bool) (*expr.Context, error) {
	return expr.NewPlanningContext(), nil
}
func (*boundedHost) ResolveEnum(dataType types.Type) (types.Type, error) { return dataType, nil }
func (*boundedHost) SendNotice(string, *sqlerror.Error) error            { return nil }

func (*boundedHost) RunInSavepoint(run func() error) (*sqlerror.Error, error) {
	if err := run(); err != nil {
		return sqlerror.Convert(err), nil
	}
	return nil, nil
}

func (h *boundedHost) CheckInterrupt() error {
	if h.checkCount++; h.checkCount > 1000 {
		return sqlerror.New(pgerrcode.QueryCanceled, "canceled")
	}
	return nil
}

func TestMalformedBodyGivesSQLError(t *testing.T) {
	words := strings.Fields(`<< top >> DECLARE a CONSTANT int NOT NULL := 1 ; U&"b" a % TYPE ; r record ; BEGIN b := a ;
		IF b = 0 THEN FOR r IN SELECT 1 LOOP r . x := 1 ; END LOOP ; ELSIF b = 2 THEN INSERT INTO t VALUES ( 1 ) RETURNING x INTO STRICT b ; ELSE NULL ; END IF ;
		FOR i IN REVERSE 3 .. 1 BY 2 LOOP CONTINUE WHEN i = 3 ; END LOOP ; FOREACH b IN ARRAY ARRAY [ 1 ] LOOP EXIT ; END LOOP ;
		EXECUTE 'x' USING a , b ; GET DIAGNOSTICS b = ROW_COUNT ; ASSERT b = 0 , 'm' ; RAISE E'%' , a USING HINT = 'h' ;
		EXCEPTION WHEN SQLSTATE '22012' OR raise_exception THEN RETURN ; END top`)
	runWords := func(words []string) error {
		return Run(&boundedHost{}, strings.Join(words, " "), expr.NewPlanningContext().Memory)
	}
	require.NoError(t, runWords(words))
	random := rand.New(rand.NewPCG(1, 1))
	for index := range words {
		require.Error(t, runWords(words[:min(index, len(words)-2)]))
		for range 10 {
			changed := slices.Replace(slices.Clone(words), index, index+1, words[random.IntN(len(words)):][:random.IntN(2)]...)
			if err := runWords(changed); err != nil {
				require.NotEqual(t, pgerrcode.InternalError, sqlerror.Convert(err).Code, "%v: %v", changed, err)
			}
		}
	}
}
