package differential

import (
	"fmt"
	"strings"
	"testing"
)

var (
	// documentFragments combine into every kind of token, and into the near misses of each.
	documentFragments = splitValues(" | | |a|b|e|E|x|com|org|the|Running|shoes|added|offing|skies|é|Öl|日本|\u0301|\u200d|—|’|\u00a0|\u2003|٣|1|23|0|" +
		`.|.|.|..|-|-|-|_|/|/|~|@|:|://|+|&|;|#|<|>|</|/>|<!--|-->|<!D|<?x|<p|<script|</script|<STYLE>|</style>|=|"|'|\|,|?|%|(|` + "\n")
	searchWords    = strings.Fields("red reds shoe shoes shop running run the a of blue-green Café x1 1.5")
	queryFragments = append(splitValues(` | | | & | & |!|(|)| <-> |<2>|<0>|<|>|-|:|:*|:AB|:c*|'|''|\|"|"| or | OR |or|é|,`), " | ", " | ")
)

func (s *source) joinFragments(maxCount int, separator string, alphabets ...[]string) string {
	fragments := make([]string, s.random.IntN(maxCount+1))
	for index := range fragments {
		fragments[index] = pick(s, pick(s, alphabets...)...)
	}
	return strings.Join(fragments, separator)
}

// generateSearchQuery returns a valid query over words.
func (s *source) generateSearchQuery(depth int, words []string) string {
	switch {
	case depth == 0 || s.decide(20):
		return pick(s, words...) + pick(s, "", "", "", "", ":*", ":A", ":BD", ":*AC")
	case s.decide(20):
		return "!" + s.generateSearchQuery(depth-1, words)
	}
	operator := pick(s, "&", "&", "|", "|", "<->", "<->", "<2>", "<0>")
	return fmt.Sprintf(pick(s, "(%s %s %s)", "%s%s%s"), s.generateSearchQuery(depth-1, words), operator, s.generateSearchQuery(depth-1, words))
}

var lexemes = strings.Fields("a ab abc b ba c é")

// generateSearchVector returns a valid tsvector, in which a word number can have several lexemes and a lexeme none.
func (s *source) generateSearchVector() string {
	items := make([]string, s.random.IntN(10))
	for index := range items {
		items[index] = pick(s, lexemes...)
		if s.decide(93) {
			items[index] += fmt.Sprintf(":%d%s", 1+s.random.IntN(pick(s, 5, 8, 8, 150)), pick(s, "", "", "A", "B", "C"))
		}
	}
	return strings.Join(items, " ")
}

func runTextSearch(t *testing.T, both servers) {
	for index, test := range []struct {
		sql                string
		generateParameters func(s *source) []string
	}{
		{"SELECT to_tsvector($1::text), to_tsvector('simple', $1), phraseto_tsquery($1), plainto_tsquery('simple', $1)", func(s *source) []string {
			return []string{s.joinFragments(14, "", documentFragments)}
		}},
		{"SELECT to_tsvector($1::text)", func(s *source) []string {
			return []string{s.joinFragments(20, "", splitValues("a|is|e|com|1|é|.|.|-|_|/|@|:|~|+"))}
		}},
		{"SELECT to_tsvector($1::text)", func(s *source) []string {
			// PostgreSQL loses tokens if the text ends within a tag's quotes, directly after an escaped character.
			return []string{s.joinFragments(16, "", splitValues(`<a|<a |<script|</script|>|>| |b|=|"|'|\|&|#|x|1|;|<!--|-|é|/`)) + "  "}
		}},
		{"SELECT $1::tsvector", func(s *source) []string {
			return []string{s.joinFragments(8, "", splitValues(`a|b|é| | |'|''|'c d'|\|:|:1|:2|,3|,1|,|0|99999 |A|b|D|*`))}
		}},
		{"SELECT $1::text::tsquery, to_tsquery($1)", func(s *source) []string { return []string{s.joinFragments(6, "", queryFragments, searchWords)} }},
		{"SELECT websearch_to_tsquery($1), websearch_to_tsquery('simple', $1)", func(s *source) []string {
			return []string{s.joinFragments(12, pick(s, "", " "), queryFragments, searchWords)}
		}},
		{"SELECT to_tsquery($2), $1::text @@ to_tsquery($2), $1 @@ $2, ts_rank_cd(to_tsvector($1), to_tsquery($2))",
			func(s *source) []string {
				return []string{s.joinFragments(30, " ", searchWords), s.generateSearchQuery(4, searchWords)}
			}},
		// From seven terms on, an unstable sort in PostgreSQL's ts_rank decides between "a" and "a:*".
		{"SELECT $1::tsvector @@ $2, $2 @@ strip($1), ts_rank_cd($3, $1, $2, $4), CASE WHEN numnode($2) < 13 THEN ts_rank($3, $1, $2, $4) END", func(s *source) []string {
			weights := pick(s, "{0.1,0.2,0.4,1}", "{0,0.33,-1,0.7}", "{1,1,1,0.001,5}")
			return []string{s.generateSearchVector(), s.generateSearchQuery(pick(s, 1, 2, 3), lexemes), weights, fmt.Sprint(s.random.IntN(64))}
		}},
		{"SELECT $1::tsvector || $2, $1 < $2, $1 = $2, strip($1) > strip($2), setweight($1, $3), length($1), tsvector_to_array($2)", func(s *source) []string {
			return []string{s.generateSearchVector(), s.generateSearchVector(), pick(s, "A", "b", "C", "D")}
		}},
		{"SELECT $1::tsquery || $2, $1 && $2, $1 <-> $2, !!$1, $1 < $2, $1 = $2, numnode($1)", func(s *source) []string {
			return []string{s.generateSearchQuery(2, lexemes), s.generateSearchQuery(2, lexemes)}
		}},
	} {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			c, s := newComparer(t, both), newSource(*seedFlag, uint64(index))
			c.prepareState("SET default_text_search_config = english", c.postgres)
			for range *textCountFlag {
				query := statement{sql: test.sql, parameters: test.generateParameters(s), protocol: pick(s, preparedText, preparedBinary)}
				actual, expected := c.executeOnBoth(query)
				if problem := (expectation{orderedColumnCount: totalOrder}).findDifference(actual, expected); problem != "" {
					c.addDifference(query, problem, actual, expected)
				}
			}
		})
	}
}
