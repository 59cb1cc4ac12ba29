package pgcatalog

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/expr"
)

type backgroundSession struct{ expr.Session }

func (backgroundSession) GetStatementContext() context.Context { return context.Background() }

func TestOnlyARecentListSizeRefusesAScan(t *testing.T) {
	ctx := expr.NewPlanningContext()
	ctx.Session = backgroundSession{}
	lastListTime.Store(new(time.Now().Add(time.Hour)))
	lastListBytes.Store(1 << 29)
	defer lastListBytes.Store(0)
	require.Error(t, admitList(ctx))
	lastListTime.Store(new(time.Now().Add(-maxListSizeAge)))
	require.NoError(t, admitList(ctx))
	<-listSemaphore
}
