package migrate

import (
	"context"
	"fmt"

	"github.com/jackc/pgerrcode"
)

const (
	// comparedTypesQuery takes the names of tables. Of those in which a subscription finds a row by all its columns, it gives
	// the base types, also within domains, arrays and composite types.
	comparedTypesQuery = `WITH RECURSIVE types (oid) AS (
			SELECT atttypid FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
			WHERE c.oid = ANY ($1::text[]::regclass[]) AND relkind = 'r' AND attnum > 0 AND NOT attisdropped
				AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND indimmediate AND (indisprimary OR indisreplident))
			UNION SELECT part.oid FROM types JOIN pg_type t USING (oid), LATERAL (
				SELECT typbasetype UNION ALL SELECT typelem WHERE typcategory = 'A' UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0) part (oid)
		) SELECT format_type(oid, NULL) FROM types JOIN pg_type USING (oid) WHERE typtype = 'b' AND typcategory <> 'A'`

	// createEquality takes a schema, a type and a number.
	createEquality = `CREATE FUNCTION %[1]s.is_equal(a %[2]s, b %[2]s) RETURNS boolean IMMUTABLE STRICT RETURN a::text = b::text;
		CREATE FUNCTION %[1]s.get_hash(a %[2]s) RETURNS int IMMUTABLE STRICT RETURN hashtext(a::text);
		CREATE OPERATOR %[1]s.= (FUNCTION = %[1]s.is_equal, LEFTARG = %[2]s, RIGHTARG = %[2]s, HASHES);
		CREATE OPERATOR CLASS %[1]s.equality_%[3]d DEFAULT FOR TYPE %[2]s USING hash AS OPERATOR 1 %[1]s.=, FUNCTION 1 %[1]s.get_hash(%[2]s)`
)

// createEqualities lets the subscription update and delete the rows of a table without a key that has a type without
// equality, such as json. Such a type gets that of its text, in a schema with the name of the failback, which objects.sql ignores.
func (s *session) createEqualities(ctx context.Context) error {
	var tableNames []string
	for _, o := range s.objects {
		for index := 0; o.Table != nil && index < len(o.Table.Members); index++ {
			tableNames = append(tableNames, o.Table.Members[index].Name)
		}
	}
	typeNames, err := queryValues[string](ctx, s.source, comparedTypesQuery, tableNames)
	for index := 0; index < len(typeNames) && err == nil; index++ {
		err = executeDefinition(ctx, s.source, "SELECT DISTINCT NULL::"+typeNames[index])
		if !hasCode(err, pgerrcode.UndefinedFunction) {
			continue
		}
		if err = s.createMissingSchema(ctx, s.getFailbackName()); err == nil {
			err = executeStatement(ctx, s.source, fmt.Sprintf(createEquality, s.getFailbackName(), typeNames[index], index))
		}
	}
	return err
}
