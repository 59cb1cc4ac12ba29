// Package parser turns SQL text into PostgreSQL syntax trees, and finds the literals of a statement
// without parsing it.
//
// The grammar is PostgreSQL's own (pg_query). Its serializer and deparser recurse on the C stack, so each
// call gets a stack that suffices for any input of its size (stack.go). Scan refuses deep trees before that,
// since serializing takes time in proportion to size times depth.
package parser

import (
	"errors"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"
	pgparser "github.com/pganalyze/pg_query_go/v6/parser"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

const (
	// MaxTextBytes is the size limit of a query string.
	MaxTextBytes = 16 << 20
	// MaxTokenCount is the limit on the tokens of a query string. It bounds the syntax tree's size.
	MaxTokenCount = 1_000_000
	// MaxDepth is the limit on nested parentheses plus chained operators and joins.
	MaxDepth = 1000
	// MaxParameterCount is the highest parameter number that the wire protocol can carry.
	MaxParameterCount = 65535
)

const spaces = " \t\n\v\f\r"

// Statement is one statement of a query string.
type Statement struct {
	// Node is the syntax tree. Its locations are byte offsets in the whole query string.
	Node *pg.Node
	// Text is the part of the query string that holds the statement, and Offset is where it starts.
	Text   string
	Offset int
}

// Parse returns the statements of text, which are none if it has only spaces, comments and semicolons.
func Parse(text string) ([]Statement, error) {
	var scanner Scanner
	if err := scanner.Scan(text); err != nil {
		return nil, err
	}
	tree, err := parseInC(text, scanner.TokenCount)
	if err != nil {
		return nil, err
	}
	if strings.Contains(text, "uuid_generate_v4") || strings.Contains(text, "gen_random_uuid") {
		syntaxtree.WalkMessages(tree, removeExtensionSchema)
	}
	statements := make([]Statement, len(tree.Stmts))
	for i, raw := range tree.Stmts {
		statementText := text[raw.StmtLocation:]
		if raw.StmtLen > 0 {
			statementText = statementText[:raw.StmtLen]
		}
		trimmed := strings.TrimLeft(statementText, spaces)
		offset := int(raw.StmtLocation) + len(statementText) - len(trimmed)
		statements[i] = Statement{Node: raw.Stmt, Text: strings.TrimRight(trimmed, spaces), Offset: offset}
	}
	return statements, nil
}

// removeExtensionSchema drops the schema by which pg_dump qualifies a function of an extension, since Ordex has it built in.
func removeExtensionSchema(message proto.Message) {
	if call, isCall := message.(*pg.FuncCall); isCall && len(call.Funcname) == 2 && call.Funcname[0].GetString_().GetSval() != "pg_catalog" {
		if name := call.Funcname[1].GetString_().GetSval(); name == "uuid_generate_v4" || name == "gen_random_uuid" {
			call.Funcname = call.Funcname[1:]
		}
	}
}

// ParseExpression parses the text of one expression, such as a stored DEFAULT or CHECK.
func ParseExpression(text string) (*pg.Node, error) {
	statements, err := Parse("SELECT (" + text + "\n)")
	if err != nil {
		return nil, err
	}
	if len(statements) != 1 || len(statements[0].Node.GetSelectStmt().GetTargetList()) != 1 {
		return nil, sqlerror.Newf(pgerrcode.SyntaxError, "%q is not a single expression", text)
	}
	return statements[0].Node.GetSelectStmt().TargetList[0].GetResTarget().Val, nil
}

// ListTokens returns the tokens of text, without comments. reserve first pays for them.
func ListTokens(text string, reserve func(tokenCount int) error) ([]*pg.ScanToken, error) {
	var scanner Scanner
	if err := scanner.Scan(text); err != nil {
		return nil, err
	}
	if err := reserve(scanner.TokenCount); err != nil {
		return nil, err
	}
	scanned, err := pg.Scan(text)
	if err != nil {
		return nil, convertError(text, err)
	}
	return slices.DeleteFunc(scanned.Tokens, func(token *pg.ScanToken) bool {
		return token.Token == pg.Token_SQL_COMMENT || token.Token == pg.Token_C_COMMENT
	}), nil
}

// FindPreparedQuery returns the offset of the query in the text of a PREPARE statement.
func FindPreparedQuery(text string) (int, error) {
	scanned, err := pg.Scan(text)
	for _, token := range scanned.GetTokens() {
		if token.Token == pg.Token_AS {
			return int(token.End), nil
		}
	}
	return 0, convertError(text, err)
}

// IsPlannable reports whether node is a SELECT, VALUES, INSERT, UPDATE or DELETE.
func IsPlannable(node *pg.Node) bool {
	switch node.GetNode().(type) {
	case *pg.Node_SelectStmt, *pg.Node_InsertStmt, *pg.Node_UpdateStmt, *pg.Node_DeleteStmt:
		return true
	}
	return false
}

// convertError gives a pg_query error a SQLSTATE, and turns its character position into a byte offset.
func convertError(text string, err error) error {
	cause, ok := errors.AsType[*pgparser.Error](err)
	if !ok {
		// Only the recursion limit of the protobuf decoder fails outside the C parser.
		return newDepthError()
	}
	result := sqlerror.New(getErrorCode(cause.Message), cause.Message)
	if cause.Cursorpos > 0 {
		offset := 0
		for range cause.Cursorpos - 1 {
			_, size := utf8.DecodeRuneInString(text[offset:])
			offset += size
		}
		if clause := findNewerClause(text, offset); clause != "" {
			result = sqlerror.NewUnsupported(clause)
		}
		result.Position = offset + 1
	}
	return result
}

// getErrorCode recovers the SQLSTATE, which pg_query drops, from the message.
func getErrorCode(message string) string {
	switch {
	case strings.HasPrefix(message, "invalid byte sequence"):
		return pgerrcode.CharacterNotInRepertoire
	case strings.HasPrefix(message, "invalid Unicode escape") && !strings.Contains(message, "at or near"):
		return pgerrcode.InvalidEscapeSequence
	case strings.HasPrefix(message, "precision for type"):
		return pgerrcode.InvalidParameterValue
	case strings.HasPrefix(message, "memory exhausted"):
		return pgerrcode.StatementTooComplex
	}
	return pgerrcode.SyntaxError
}

func newDepthError() error {
	return sqlerror.Newf(pgerrcode.StatementTooComplex, "statement is nested more than %d levels deep", MaxDepth)
}
