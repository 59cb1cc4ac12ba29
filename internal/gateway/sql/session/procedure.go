package session

import (
	"cmp"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
	"ordex.invalid/ordex.git/internal/gateway/sql/transaction"
)

// procedure is a built-in target of CALL. The command-line tools use them, so that they need only a DSN.
type procedure struct {
	parameterTypes []types.Type
	// columnNames names the columns of the result, which are text.
	columnNames []string
	// isReadOnly is false for a procedure whose effects no rollback undoes.
	isReadOnly bool
	// isPublic is false for a procedure that only a superuser may call.
	isPublic bool
	run      func(p *portal, arguments []types.Datum) (rows [][]string, err error)
}

var procedures = map[string]procedure{
	"ordex_join_import": {
		parameterTypes: []types.Type{types.Text, types.Int4, types.Int4, types.Int4, types.Text}, columnNames: []string{"job_id"},
		run: (*portal).joinImport,
	},
	"ordex_get_import_status": {
		parameterTypes: []types.Type{types.Int8, types.Int4}, isReadOnly: true,
		columnNames: []string{"state", "row_count", "finished_step_count", "step_count", "needs_sample", "needed_parts"},
		run:         (*portal).getImportStatus,
	},
	"ordex_claim_import_part": {parameterTypes: []types.Type{types.Int8}, columnNames: []string{"claim_number"}, run: (*portal).claimImportPart},
	"ordex_advance_import":    {parameterTypes: []types.Type{types.Int8}, columnNames: []string{"job_id"}, run: (*portal).advanceImport},
	"ordex_backup":            {parameterTypes: []types.Type{types.Text}, columnNames: backupColumnNames, run: (*portal).backUp},
	"ordex_restore":           {parameterTypes: slices.Repeat([]types.Type{types.Text}, 4), columnNames: restoreColumnNames, run: (*portal).restore},
	"ordex_restore_at": {
		parameterTypes: []types.Type{types.Text, types.TimestampTZ, types.Text, types.Text}, columnNames: restoreColumnNames,
		run: (*portal).restoreAtTime,
	},
	"ordex_start_continuous_backup": {parameterTypes: []types.Type{types.Text, types.Text}, columnNames: backupColumnNames, run: (*portal).startContinuousBackup},
	"ordex_stop_continuous_backup":  {parameterTypes: []types.Type{types.Text}, columnNames: []string{"location"}, run: (*portal).stopContinuousBackup},
	// A standby accepts it too, so that an interrupted command can be repeated.
	"ordex_follow": {parameterTypes: []types.Type{types.Text}, columnNames: []string{"location"}, isReadOnly: true, run: (*portal).follow},
	"ordex_list_database_settings": {
		columnNames: []string{"name", "value"}, isReadOnly: true, isPublic: true,
		run: (*portal).listDatabaseSettings,
	},
	"ordex_list_mutable_checks": {
		columnNames: []string{"table_name", "table_definition", "name", "condition"}, isReadOnly: true, isPublic: true,
		run: (*portal).listMutableChecks,
	},
	"ordex_list_unportable_indexes": {
		columnNames: []string{"name", "reason"}, isReadOnly: true, isPublic: true,
		run: (*portal).listUnportableIndexes,
	},
	"ordex_list_jobs": {
		columnNames: []string{"job_id", "kind", "description", "state", "finished_step_count", "step_count"}, isReadOnly: true,
		run: (*portal).listJobs,
	},
	"ordex_cancel_import": {parameterTypes: []types.Type{types.Text}, columnNames: []string{"job_id"}, run: (*portal).cancelImport},
}

func findProcedure(node *pg.CallStmt) (procedure, error) {
	var names []string
	for _, name := range node.Funccall.Funcname {
		names = append(names, name.GetString_().GetSval())
	}
	name := strings.Join(names, ".")
	called, found := procedures[name]
	if !found || len(called.parameterTypes) != len(node.Funccall.Args) {
		return called, sqlerror.Newf(pgerrcode.UndefinedFunction, "procedure %s with %d arguments does not exist", name, len(node.Funccall.Args))
	}
	return called, nil
}

func describeCall(node *pg.CallStmt) ([]planner.ResultColumn, error) {
	called, err := findProcedure(node)
	return newTextColumns(called.columnNames...), err
}

func (p *portal) runCall(node *pg.CallStmt) error {
	called, err := findProcedure(node)
	if err == nil && !called.isReadOnly {
		err = p.checkOutsideTransaction("this procedure")
	}
	if err != nil {
		return err
	}
	if !called.isPublic {
		if err := p.transaction.CheckSuperuser(p.getContext(), "run or inspect bulk jobs"); err != nil {
			return err
		}
	}
	arguments, err := p.evaluateArguments("argument", node.Funccall.Args, called.parameterTypes)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(arguments, types.Datum.IsNull) {
		return sqlerror.New(pgerrcode.NullValueNotAllowedDataException, "the arguments of a procedure must not be null")
	}
	p.command, p.columns = "CALL", newTextColumns(called.columnNames...)
	p.isFinal = true
	rows, err := called.run(p, arguments)
	if err != nil {
		return err
	}
	for _, row := range rows {
		values := make([]types.Datum, len(row))
		for i, text := range row {
			values[i] = types.NewText(text)
		}
		if err := p.holdRow(values); err != nil {
			return err
		}
	}
	return nil
}

// checkOutsideTransaction precedes a command that commits by itself.
func (p *portal) checkOutsideTransaction(command string) error {
	if p.transaction.GetStatus() != transaction.StatusIdle || p.transaction.IsSnapshotUsed() {
		return sqlerror.New(pgerrcode.ActiveSQLTransaction, command+" cannot run inside a transaction block")
	}
	if err := p.transaction.CheckAdvisoryLocks(p.getContext()); err != nil {
		return err
	}
	return p.transaction.CheckWritable(command)
}

func (p *portal) resolveTableArgument(name types.Datum) (*catalog.Table, error) {
	schema, err := p.transaction.GetCatalog(p.getContext())
	if err != nil {
		return nil, err
	}
	parts := strings.Split(string(name.Bytes()), ".")
	if len(parts) == 1 {
		return schema.ResolveTable("", parts[0])
	}
	// Both names may contain dots.
	for count := 1; count < len(parts); count++ {
		table, resolveError := schema.ResolveTable(strings.Join(parts[:count], "."), strings.Join(parts[count:], "."))
		if resolveError == nil {
			return table, nil
		}
		err = cmp.Or(err, resolveError)
	}
	return nil, err
}
