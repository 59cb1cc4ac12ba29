package migrate

import (
	"context"

	"github.com/jackc/pgx/v5"
)

// An event trigger of the source may log the statements of a command in a migrated table. Until the cutover commits, such a row
// is a write like any other. Afterwards it would be only in the source, and so fail every comparison.

// disableEventTriggers applies to the session of a superuser, and not to ENABLE ALWAYS. The role of a replica fires those that are ENABLE REPLICA,
// so it is not set for them alone. The fence needs its own triggers, which event_triggers = off would disable too.
func (s *session) disableEventTriggers(ctx context.Context) error {
	return executeStatement(ctx, s.source, `SELECT set_config(name, value, false) FROM (VALUES ('session_replication_role', 'replica'), ('event_triggers', 'on')) settings (name, value)
		WHERE current_setting('is_superuser')::boolean AND current_setting(name, true) IS NOT NULL AND (name = 'event_triggers'
			OR (SELECT bool_or(evtenabled = 'O') OR NOT bool_or(evtenabled = 'R') FROM pg_event_trigger) IS NOT FALSE)`)
}

// suspendTriggersQuery takes the name of the fence of sequences. It locks each other event trigger that the role of a replica fires,
// and gives the statements that disable and enable it. Before version 17, no setting stops those.
const suspendTriggersQuery = `SELECT ARRAY[format('ALTER EVENT TRIGGER %I DISABLE', evtname),
		format('ALTER EVENT TRIGGER %I ENABLE %s', evtname, CASE evtenabled WHEN 'A' THEN 'ALWAYS' ELSE 'REPLICA' END)]
	FROM pg_event_trigger WHERE evtenabled IN ('A', 'R') AND NOT starts_with(evtname, $1) ORDER BY oid FOR UPDATE`

// runSourceTransaction runs change in a transaction of the source. From the cutover until a failback, that of a superuser fires none of the
// triggers that disableEventTriggers leaves. It enables them again before its commit, so no other session sees them disabled.
func (s *session) runSourceTransaction(ctx context.Context, change func() error) error {
	return pgx.BeginFunc(ctx, s.source, func(pgx.Tx) (err error) {
		var triggers [][]string
		if s.state.phase == phaseFinished && isSuperuser(s.source) {
			triggers, err = queryValues[[]string](ctx, s.source, suspendTriggersQuery, s.getSequenceFenceName())
		}
		for index := 0; index < len(triggers) && err == nil; index++ {
			err = executeStatement(ctx, s.source, triggers[index][0])
		}
		if err == nil {
			err = change()
		}
		for index := 0; index < len(triggers) && err == nil; index++ {
			err = executeStatement(ctx, s.source, triggers[index][1])
		}
		return err
	})
}

// changeSourceSchema is runSourceTransaction for statements without arguments.
func (s *session) changeSourceSchema(ctx context.Context, statements string) error {
	return s.runSourceTransaction(ctx, func() error { return executeStatement(ctx, s.source, statements) })
}
