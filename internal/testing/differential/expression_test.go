package differential

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"
)

// holePattern matches the placeholders that testdata/expressions.txt describes.
var holePattern = regexp.MustCompile(`«([^»]*)»`)

var timeZones = []string{"UTC", "America/New_York", "Asia/Kolkata", "Australia/Lord_Howe"}

func runExpressions(t *testing.T, both servers) {
	data, err := os.ReadFile("testdata/expressions.txt")
	require.NoError(t, err)
	for index, template := range strings.Split(string(data), "\n") {
		if template == "" || template[0] == '#' {
			continue
		}
		t.Run("", func(t *testing.T) {
			t.Parallel()
			c, s := newComparer(t, both), newSource(*seedFlag, uint64(index))
			template, mayBeUnsupported := strings.CutPrefix(template, "? ")
			for instance := range *expressionCountFlag {
				if instance%10 == 0 {
					c.prepareState("SET TIME ZONE "+quoteLiteral(pick(s, timeZones...)), c.ordex, c.postgres)
				}
				s.startStatement()
				query := s.finishStatement("SELECT " + holePattern.ReplaceAllStringFunc(template, s.fillHole))
				actual, expected := c.executeOnBoth(query)
				if mayBeUnsupported && actual.getCode() == pgerrcode.FeatureNotSupported {
					continue
				}
				if problem := (expectation{orderedColumnCount: totalOrder}).findDifference(actual, expected); problem != "" {
					c.addDifference(query, problem+" in "+c.ordex.ParameterStatus("TimeZone"), actual, expected)
				}
			}
		})
	}
}

func (s *source) fillHole(hole string) string {
	name := strings.Trim(hole, "«»")
	if choices := strings.Split(name, "¦"); len(choices) > 1 {
		return pick(s, choices...)
	}
	if name, ok := strings.CutPrefix(name, "type "); ok {
		return pick(s, findTypes(name)...).name
	}
	name, mayBeUntyped := strings.CutSuffix(name, "?")
	t := pick(s, findTypes(name)...)
	value := s.pickValue(t, 45, 4)
	if mayBeUntyped && s.decide(25) {
		return s.formatUntyped(value)
	}
	return s.formatTyped(value, t)
}
