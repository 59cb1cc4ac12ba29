package parser

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// findNewerClause names the clause of PostgreSQL 18 at the offset of a syntax error, or returns "".
// The grammar is that of PostgreSQL 17.
func findNewerClause(text string, offset int) string {
	word := text[offset:]
	word = strings.ToUpper(word[:min(len(word), len("ENFORCED"))])
	if word != "ENFORCED" && !strings.HasPrefix(word, "NOT") && !strings.HasPrefix(word, "WITH") {
		return ""
	}
	scanned, _ := pg.Scan(text) // A malformed token leaves no tokens, and the syntax error stands.
	var before []pg.Token
	var after []*pg.ScanToken
	for _, token := range scanned.GetTokens() {
		switch {
		case token.Token == pg.Token_SQL_COMMENT || token.Token == pg.Token_C_COMMENT:
		case int(token.Start) >= offset:
			after = append(after, token)
		case token.Token == pg.Token_ASCII_59:
			before = nil
		default:
			before = append(before, token.Token)
		}
	}
	if len(before) > 0 && before[len(before)-1] == pg.Token_RETURNING && len(after) > 1 && after[0].Token == pg.Token_WITH && after[1].Token == pg.Token_ASCII_40 {
		return "RETURNING WITH"
	}
	if len(before) < 3 || len(after) == 0 || !slices.Contains(before, pg.Token_TABLE) {
		return ""
	}
	introducesConstraint := func(token pg.Token) bool {
		return token == pg.Token_CHECK || token == pg.Token_REFERENCES || token == pg.Token_CONSTRAINT
	}
	if strings.EqualFold(text[offset:after[0].End], "ENFORCED") && slices.ContainsFunc(before, introducesConstraint) {
		return "ENFORCED or NOT ENFORCED"
	}
	startsElement := before[len(before)-2] == pg.Token_CONSTRAINT ||
		slices.Contains([]pg.Token{pg.Token_ADD_P, pg.Token_ASCII_40, pg.Token_ASCII_44}, before[len(before)-1])
	if startsElement && len(after) > 2 && after[0].Token == pg.Token_NOT && after[1].Token == pg.Token_NULL_P && isColumnName(after[2]) {
		return "NOT NULL as a table constraint"
	}
	return ""
}

func isColumnName(token *pg.ScanToken) bool {
	return token.Token == pg.Token_IDENT || token.KeywordKind == pg.KeywordKind_UNRESERVED_KEYWORD || token.KeywordKind == pg.KeywordKind_COL_NAME_KEYWORD
}
