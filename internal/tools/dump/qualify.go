package dump

import (
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

const systemNamePrefix = "pg_"

// leadingTargetPattern matches the text before, and then the start of, the target of COPY or setval, if that has systemNamePrefix.
var leadingTargetPattern = regexp.MustCompile(`^(\s*(?:COPY |SELECT setval\((?:pg_get_serial_sequence\()?'))(` + systemNamePrefix + `\w+[ '])`)

var sequenceLiteralPattern = regexp.MustCompile(`^'` + systemNamePrefix + `\w+'`)

// qualifyTargets adds the schema "public" to the relations that statement changes, references in a foreign key or uses as
// sequences, if a system relation could hide them. Earlier releases dumped such names without a schema. The search path stays
// as it is, so that no object of a dump hides a built-in one. node is the syntax tree of statement, or nil for COPY.
func qualifyTargets(statement string, node *pg.Node) string {
	const qualifier = catalog.PublicSchemaName + "."
	changesTable := node.GetCreateStmt() != nil || node.GetAlterTableStmt() != nil || node.GetIndexStmt() != nil
	if !changesTable && node.GetViewStmt() == nil {
		return leadingTargetPattern.ReplaceAllString(statement, "${1}"+qualifier+"${2}")
	}
	var offsets []int32
	syntaxtree.WalkMessages(node, func(message proto.Message) {
		switch message := message.(type) {
		case *pg.RangeVar:
			if changesTable && message.Schemaname == "" && strings.HasPrefix(message.Relname, systemNamePrefix) {
				offsets = append(offsets, message.Location)
			}
		case *pg.FuncCall:
			name := message.Funcname[len(message.Funcname)-1].GetString_().GetSval()
			if len(message.Args) == 0 || !slices.Contains([]string{"nextval", "currval", "setval"}, name) {
				return
			}
			literal := message.Args[0].GetTypeCast().GetArg().GetAConst()
			if literal != nil && sequenceLiteralPattern.MatchString(statement[literal.Location:]) {
				offsets = append(offsets, literal.Location+1)
			}
		}
	})
	slices.Sort(offsets)
	for _, offset := range slices.Backward(offsets) {
		statement = statement[:offset] + qualifier + statement[offset:]
	}
	return statement
}
