package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"ordex.invalid/ordex.git/internal/tools/sqlclient"
)

// Severity says whether a finding stops a migration.
type Severity string

const (
	// SeverityError stops it.
	SeverityError Severity = "error"
	// SeverityUnsupported stops it, unless the user accepts that the object is omitted or approximated.
	SeverityUnsupported Severity = "unsupported"
	// SeverityNote does not stop it.
	SeverityNote Severity = "note"
)

// Finding is something in the source that Ordex cannot take or follow as it is.
type Finding struct {
	Severity Severity `json:"severity"`
	Object   string   `json:"object"`
	Problem  string   `json:"problem"`
	Remedy   string   `json:"remedy"`
}

func (f Finding) String() string {
	return fmt.Sprintf("%s: %s: %s\n  Remedy: %s", f.Severity, f.Object, f.Problem, f.Remedy)
}

// CheckFindings returns an error if findings stop a migration.
func CheckFindings(findings []Finding, skipsUnsupported bool) error {
	counts := map[Severity]int{}
	for _, finding := range findings {
		counts[finding.Severity]++
	}
	switch {
	case counts[SeverityError] > 0:
		return fmt.Errorf("the source cannot be migrated: errors: %d, unsupported objects: %d", counts[SeverityError], counts[SeverityUnsupported])
	case counts[SeverityUnsupported] > 0 && !skipsUnsupported:
		return fmt.Errorf("unsupported objects: %d. Apply their remedies, or pass --skip-unsupported to 'ordex migrate start'", counts[SeverityUnsupported])
	}
	return nil
}

// Check returns the findings of a migration, worst first. It changes neither database.
func Check(ctx context.Context, options Options) (findings []Finding, err error) {
	err = options.runAttempts(ctx, maxAttemptCount, func(s *session) (err error) {
		if err := s.loadState(ctx, ""); !errors.Is(err, errNoMigration) {
			return cmp.Or(err, fmt.Errorf("the target already has a migration, which is %s", s.state.phase))
		}
		if findings, err = s.beginSchemaCreation(ctx); err != nil {
			return err
		}
		return executeStatement(ctx, s.target, "ROLLBACK")
	})
	return findings, err
}

// sourceFindingsQuery takes the names of the migrated tables with their partitions, those of the sequences, and namePrefix.
const sourceFindingsQuery = `
	SELECT 'error', 'setting wal_level', 'it is ' || setting || ', expected logical', 'Run ALTER SYSTEM SET wal_level = logical, and restart PostgreSQL.'
		FROM pg_settings WHERE name = 'wal_level' AND setting <> 'logical'
	UNION ALL SELECT 'error', 'server', 'it is a standby', 'Pass the primary as --source.' WHERE pg_is_in_recovery()
	UNION ALL SELECT 'error', 'setting ' || name, 'fewer than 2 are free', 'Raise it, and restart PostgreSQL.'
		FROM (VALUES ('max_replication_slots', (SELECT count(*) FROM pg_replication_slots)), ('max_wal_senders', (SELECT count(*) FROM pg_stat_replication))) limits (name, used_count)
		WHERE current_setting(name)::int < used_count + 2
	UNION ALL SELECT 'error', 'role ' || quote_ident(current_user), 'it cannot create a publication', 'Grant it CREATE on the database.'
		WHERE NOT has_database_privilege(current_database(), 'CREATE')
	UNION ALL SELECT 'error', 'table ' || oid::regclass, format('role %I does not own it', current_user), format('Run GRANT %s TO %I.', relowner::regrole, current_user)
		FROM pg_class WHERE oid = ANY ($1::text[]::regclass[]) AND relkind <> 'f' AND NOT pg_has_role(relowner, 'USAGE')
	UNION ALL SELECT 'error', 'sequence ' || name, format('role %I cannot read it', current_user), 'Grant it SELECT.'
		FROM unnest($2::text[]) name WHERE NOT has_sequence_privilege(name, 'SELECT')
	UNION ALL SELECT DISTINCT 'unsupported', format('column %s.%I', root.attrelid::regclass, root.attname), 'it is NOT NULL in a partition, but not in the partitioned table',
			'Add NOT NULL or a CHECK to the partitioned table, and drop those of the partitions. Otherwise Ordex accepts NULL in it.'
		FROM pg_attribute member JOIN pg_attribute root ON root.attrelid = pg_partition_root(member.attrelid) AND root.attname = member.attname
		WHERE member.attrelid = ANY ($1::text[]::regclass[]) AND member.attnotnull AND NOT root.attnotnull
			AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = root.attrelid AND pg_get_constraintdef(oid) = format('CHECK ((%I IS NOT NULL))', root.attname))
	UNION ALL SELECT 'note', 'sequence ' || name, format('role %I does not own it, so the source will accept its nextval after the cutover', current_user),
			format('Run GRANT %s TO %I.', relowner::regrole, current_user)
		FROM unnest($2::text[]) name JOIN pg_class c ON c.oid = name::regclass WHERE NOT pg_has_role(relowner, 'USAGE')
	UNION ALL SELECT 'error', 'schema ' || fence_name, 'an earlier cutover has altered the sequences', format('Run %s as role %s, which restores them.',
			CASE proname WHEN 'restore' THEN format('DROP SCHEMA %s CASCADE', fence_name) ELSE format('CALL %s.drop_fence()', nspname) END, nspowner::regrole)
		FROM pg_proc JOIN pg_namespace n ON n.oid = pronamespace, substring(nspname FROM '^(ordex_cutover_[a-z2-7]{10})_sequences$') fence_name
		WHERE fence_name IS NOT NULL AND proname IN ('restore', 'drop_fence')
	UNION ALL SELECT 'note', 'schema ' || nspname, 'it has rows that a failback has deleted, and is not copied', 'Insert those again that were written only to the source, and drop it.'
		FROM pg_namespace WHERE nspname ~ '^ordex_deleted_[a-z2-7]{10}$'
	UNION ALL SELECT 'note', 'database ' || quote_ident(datname), 'its collation orders text by language, but Ordex by bytes',
			'Where the order matters, sort by lower(column) or by a column with a sort key.'
		FROM pg_database WHERE datname = current_database() AND 'a' < 'B'
	UNION ALL SELECT 'note', 'replication slot ' || slot_name, 'it belongs to another migration, and retains WAL',
			format('If its target is gone, run SELECT pg_drop_replication_slot(%1$L); DROP PUBLICATION %1$I.', slot_name)
		FROM pg_replication_slots WHERE starts_with(slot_name, $3) AND NOT active`

// beginSchemaCreation sets s.objects, and creates those that precede the rows in a transaction of the target, which it leaves open.
func (s *session) beginSchemaCreation(ctx context.Context) ([]Finding, error) {
	p := &prober{target: s.target, publishesGenerated: s.canPublishGenerated()}
	var err error
	if s.roles, err = s.listRoles(ctx, p); err != nil {
		return nil, fmt.Errorf("list the roles of the source: %w", err)
	}
	objects, err := s.listSourceObjects(ctx)
	if err != nil {
		return nil, fmt.Errorf("list the objects of the source: %w", err)
	}
	if err := executeStatement(ctx, s.target, "BEGIN"); err != nil {
		return nil, err
	}
	if err := s.resetKeptRoles(ctx); err != nil {
		return nil, err
	}
	accessFindings, err := s.listAccessFindings(ctx)
	if err != nil {
		return nil, fmt.Errorf("compare the roles of both databases: %w", err)
	}
	if err := executeStatement(ctx, s.target, createStateTables); err != nil {
		return nil, err
	}
	if s.objects, err = p.createSchema(ctx, s.roles, objects); err != nil {
		return nil, err
	}
	failbackFindings, err := s.listFailbackFindings(ctx)
	if err != nil {
		return nil, err
	}
	settingFindings, err := s.listSettingFindings(ctx)
	if err != nil {
		return nil, err
	}
	findings, err := s.listSourceFindings(ctx)
	findings = slices.Concat(findings, accessFindings, p.findings, failbackFindings, settingFindings)
	order := []Severity{SeverityError, SeverityUnsupported, SeverityNote}
	slices.SortStableFunc(findings, func(a, b Finding) int { return slices.Index(order, a.Severity) - slices.Index(order, b.Severity) })
	return findings, err
}

// serverSettingsQuery lists the settings of the whole source that change the behavior of applications, unless they have Ordex's default.
const serverSettingsQuery = `SELECT 'note', 'setting ' || name, format('it is %L for the whole server, which is not copied', reset_val || coalesce(unit, '')),
		'Set it with ALTER DATABASE in Ordex, if the application depends on it.'
	FROM pg_settings WHERE reset_val <> boot_val AND NOT EXISTS (SELECT FROM pg_db_role_setting, pg_options_to_table(setconfig)
			WHERE option_name = name AND setrole IN (0, to_regrole(quote_ident(session_user))) AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database())))
		AND source <> 'client' AND name IN ('TimeZone', 'DateStyle', 'IntervalStyle', 'search_path', 'default_text_search_config', 'default_transaction_isolation', 'extra_float_digits',
			'bytea_output', 'standard_conforming_strings', 'statement_timeout', 'lock_timeout', 'idle_in_transaction_session_timeout')
		AND reset_val NOT IN ('UTC', 'Etc/UTC', 'pg_catalog.english')`

func (s *session) listSettingFindings(ctx context.Context) ([]Finding, error) {
	connection, err := s.connectWithDefaults(ctx)
	if err != nil {
		return nil, err
	}
	defer connection.Close(ctx)
	rows, _ := connection.Query(ctx, serverSettingsQuery) // CollectRows returns the error.
	return pgx.CollectRows(rows, pgx.RowToStructByPos[Finding])
}

func (s *session) listSourceFindings(ctx context.Context) ([]Finding, error) {
	rows, _ := s.source.Query(ctx, sourceFindingsQuery, s.listMemberNames(), s.listSequenceNames(), namePrefix) // CollectRows returns the error.
	findings, err := pgx.CollectRows(rows, pgx.RowToStructByPos[Finding])
	if err != nil {
		return nil, err
	}
	connection, err := s.connectForReplication(ctx)
	if sqlclient.GetSQLState(err) != "" {
		return append(findings, Finding{SeverityError, "replication connection", getMessage(err), "Give the role of --source the REPLICATION attribute."}), nil
	} else if err != nil {
		return nil, err
	}
	return findings, connection.Close(ctx)
}
