package pgcatalog

import (
	"slices"
	"strings"
)

// omittedColumns has, by the name of a system relation, the other columns that it has in PostgreSQL 18.
var omittedColumns = map[string]string{
	"pg_am":           "amhandler amtype",
	"pg_attrdef":      "oid",
	"pg_attribute":    "attbyval attalign atthasmissing attislocal attinhcount attfdwoptions attmissingval",
	"pg_auth_members": "oid",
	"pg_class": `relfilenode relallvisible relallfrozen relisshared relhassubclass relrewrite relfrozenxid
		relminmxid`,
	"pg_collation":  "collowner collversion",
	"pg_constraint": "conenforced conperiod conpfeqop conppeqop conffeqop confdelsetcols conexclop conbin",
	"pg_database":   "dathasloginevt datconnlimit datfrozenxid datminmxid dattablespace datcollversion",
	"pg_extension":  "extconfig extcondition",
	"pg_index":      "indcheckxmin indislive",
	"pg_indexes":    "tablespace",
	"pg_opclass":    "opcowner opcfamily opcintype opckeytype",
	"pg_range":      "rngcanonical rngsubdiff",
	"pg_rewrite":    "ev_qual ev_action",
	"pg_roles":      "rolconfig",
	"pg_settings": `unit category short_desc extra_desc context vartype source min_val max_val enumvals boot_val reset_val sourcefile
		sourceline pending_restart`,
	"pg_stat_activity":     "datid leader_pid client_hostname xact_start state_change backend_xid backend_xmin query_id backend_type",
	"pg_stat_user_indexes": "last_idx_scan idx_tup_fetch",
	"pg_stat_user_tables": `last_seq_scan last_idx_scan n_tup_hot_upd n_tup_newpage_upd n_dead_tup n_mod_since_analyze n_ins_since_vacuum last_vacuum
		last_autovacuum last_analyze last_autoanalyze vacuum_count autovacuum_count analyze_count autoanalyze_count total_vacuum_time
		total_autovacuum_time total_analyze_time total_autoanalyze_time`,
	"pg_statio_all_tables": "heap_blks_read heap_blks_hit idx_blks_read idx_blks_hit toast_blks_read toast_blks_hit tidx_blks_read tidx_blks_hit",
	"pg_statistic_ext":     "stxexprs",
	"pg_tables":            "tablespace hasindexes hasrules hastriggers rowsecurity",
	"pg_tablespace":        "spcacl spcoptions",
	"pg_trigger":           "tgconstrindid tgnargs tgattr tgargs tgqual tgoldtable tgnewtable",
	"pg_type": `typbyval typispreferred typsubscript typoutput typreceive typsend typmodin typmodout typanalyze typalign typstorage
		typdefaultbin`,
	"pg_user": "valuntil useconfig",
	"columns": `character_octet_length interval_type interval_precision character_set_catalog character_set_schema
		character_set_name collation_catalog collation_schema domain_catalog domain_schema scope_catalog scope_schema
		scope_name maximum_cardinality dtd_identifier is_self_referencing`,
	"role_table_grants": "with_hierarchy",
	"schemata":          "default_character_set_catalog default_character_set_schema default_character_set_name sql_path",
	"sequences":         "numeric_precision numeric_precision_radix numeric_scale",
	"table_privileges":  "with_hierarchy",
	"tables": `self_referencing_column_name reference_generation user_defined_type_catalog user_defined_type_schema
		user_defined_type_name is_typed commit_action`,
	"views": "is_insertable_into is_trigger_updatable is_trigger_deletable is_trigger_insertable_into",
}

// IsOmittedColumn reports whether the system relation relationName lacks a column that it has in PostgreSQL.
func IsOmittedColumn(relationName, columnName string) bool {
	return slices.Contains(strings.Fields(omittedColumns[relationName]), columnName)
}
