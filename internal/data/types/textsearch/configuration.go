package textsearch

import (
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// Configuration is a regconfig: the rules by which words become lexemes.
type Configuration uint32

// Simple only converts words to lower case. The values are the OIDs in PostgreSQL 18, and index expressions store them.
const (
	Simple  Configuration = 3748
	English Configuration = 13283
)

// WorkCounter receives the cost of a step that can exceed the size of the input, in bytes read. Its error ends the operation.
type WorkCounter func(unitCount int) error

// unsupportedConfigurations are built into PostgreSQL. They get 0A000, where a misspelled name gets 42704.
var unsupportedConfigurations = strings.Fields(`arabic armenian basque catalan danish dutch estonian finnish french german greek hindi
	hungarian indonesian irish italian lithuanian nepali norwegian portuguese romanian russian serbian spanish swedish tamil turkish yiddish`)

// ParseConfiguration accepts a name that may be quoted, and qualified with pg_catalog.
func ParseConfiguration(text string) (Configuration, error) {
	parts := strings.SplitN(text, ".", 3)
	for index, part := range parts {
		part = strings.Trim(part, spaceCharacters)
		if len(part) > 2 && part[0] == '"' && part[len(part)-1] == '"' {
			parts[index] = part[1 : len(part)-1]
			continue
		}
		if part == "" || strings.ContainsAny(part, spaceCharacters) {
			return 0, sqlerror.New(pgerrcode.InvalidName, "invalid name syntax")
		}
		parts[index] = strings.ToLower(part)
	}
	switch name := strings.TrimPrefix(strings.Join(parts, "."), "pg_catalog."); {
	case name == Simple.String():
		return Simple, nil
	case name == English.String():
		return English, nil
	case slices.Contains(unsupportedConfigurations, name):
		return 0, sqlerror.NewUnsupported(`text search configuration "` + name + `"`).WithHint("Use english or simple.")
	default:
		return 0, sqlerror.Newf(pgerrcode.UndefinedObject, `text search configuration "%.200s" does not exist`, name)
	}
}

func (c Configuration) String() string {
	if c == Simple {
		return "simple"
	}
	return "english"
}

// ParseDocument implements to_tsvector.
func (c Configuration) ParseDocument(text string, countWork WorkCounter) (Vector, error) {
	const usualWordBytes, maxInitialCount = 6, 1 << 10
	// PostgreSQL keeps one position less here than the type can have.
	builder := vectorBuilder{maxPositionCount: maxPositionCount - 1, occurrences: make([]occurrence, 0, min(len(text)/usualWordBytes+2, maxInitialCount))}
	err := c.visitLexemes(text, countWork, func(lexeme string, wordNumber int) error {
		builder.add(lexeme, newPosition(wordNumber, 0))
		return builder.err
	})
	if err != nil {
		return "", err
	}
	return builder.build()
}

// visitLexemes numbers the words from 1, including the stop words. It skips a word that is too long for a lexeme.
func (c Configuration) visitLexemes(text string, countWork WorkCounter, visit func(lexeme string, wordNumber int) error) error {
	wordNumber := 0
	return visitTokens(text, countWork, func(token string, isWord bool) error {
		if len(token) > maxLexemeBytes {
			return nil
		}
		wordNumber++
		lexeme := strings.ToLower(token)
		if isWord && c == English {
			lexeme = findEnglishStem(lexeme)
		}
		if lexeme == "" {
			return nil
		}
		return visit(lexeme, wordNumber)
	})
}
