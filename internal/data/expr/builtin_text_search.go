package expr

import (
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/data/types/textsearch"
)

// textSearchOperators is apart from builtins, so that its operators apply only if an operand is a tsvector or tsquery.
var textSearchOperators = func() registry {
	result, vector, query := registry{}, types.TSVector, types.TSQuery
	result.add("||", vector, func(_ *Context, values arguments) (types.Datum, error) {
		return types.NewTextSearchResult(textsearch.Concatenate(values[0].TSVector(), values[1].TSVector()))
	}, vector, vector)
	for name, operator := range map[string]textsearch.Operator{"&&": textsearch.And, "||": textsearch.Or, "<->": textsearch.FollowedBy} {
		result.add(name, query, func(_ *Context, values arguments) (types.Datum, error) {
			return types.NewTextSearchResult(textsearch.Combine(operator, values[0].TSQuery(), values[1].TSQuery()))
		}, query, query)
	}
	return result
}()

func hasTextSearchType(operand Expr) bool { return operand.Type().IsTextSearch() }

var querySyntaxes = map[string]textsearch.Syntax{
	"to_tsquery": textsearch.OperatorSyntax, "plainto_tsquery": textsearch.PlainSyntax,
	"phraseto_tsquery": textsearch.PhraseSyntax, "websearch_to_tsquery": textsearch.WebSyntax,
}

func (r registry) addTextSearchFunctions() {
	vector, query := types.TSVector, types.TSQuery
	r.addTextParser("to_tsvector", vector, parseDocument)
	for name, syntax := range querySyntaxes {
		r.addTextParser(name, query, newQueryParser(syntax))
	}
	r.addMatchOperators()
	r.addRankFunction("ts_rank", textsearch.Ranking.RankByFrequency)
	r.addRankFunction("ts_rank_cd", textsearch.Ranking.RankByCoverDensity)
	r.add("setweight", vector, setVectorWeight, vector, types.Type{Kind: types.KindChar})
	r.add("setweight", vector, nil, vector, types.Type{Kind: types.KindChar}, types.Text.Array())
	r.add("strip", vector, func(_ *Context, values arguments) (types.Datum, error) {
		return types.NewTextSearchResult(values[0].TSVector().StripPositions(), nil)
	}, vector)
	r.add("length", types.Int4, func(_ *Context, values arguments) (types.Datum, error) {
		return types.NewInt(int64(values[0].TSVector().CountLexemes())), nil
	}, vector)
	r.add("tsvector_to_array", types.Text.Array(), func(_ *Context, values arguments) (types.Datum, error) {
		var packed []byte
		for lexeme := range values[0].TSVector().Lexemes() {
			packed = types.NewText(lexeme).AppendPacked(packed)
		}
		return types.NewBytes(packed), nil
	}, vector)
	r.add("numnode", types.Int4, func(_ *Context, values arguments) (types.Datum, error) {
		return types.NewInt(int64(values[0].TSQuery().CountNodes())), nil
	}, query)
	r.add("!!", query, func(_ *Context, values arguments) (types.Datum, error) {
		return types.NewTextSearchResult(values[0].TSQuery().Negate())
	}, query)
}

type textParser func(ctx *Context, configuration textsearch.Configuration, text string) (types.Datum, error)

// addTextParser registers a function with and without a configuration before its text.
func (r registry) addTextParser(name string, result types.Type, parse textParser) {
	r.add(name, result, func(ctx *Context, values arguments) (types.Datum, error) {
		return parse(ctx, textsearch.Configuration(values[0].Int()), values[1].Text())
	}, types.RegConfig, types.Text)
	r.addStable(name, result, func(ctx *Context, values arguments) (types.Datum, error) {
		return parse(ctx, ctx.GetTextSearchConfiguration(), values[0].Text())
	}, types.Text)
	if result != types.TSVector {
		return
	}
	for _, document := range []types.Type{types.JSON, types.JSONB} {
		r.add(name, result, nil, document)
		r.add(name, result, nil, types.RegConfig, document)
	}
}

func parseDocument(ctx *Context, configuration textsearch.Configuration, text string) (types.Datum, error) {
	// The parser lists the words, but removes duplicates from a long list.
	const workspaceFactor, maxWorkspaceBytes = 8, 4 << 20
	if err := ctx.reserveWorkspace(min(workspaceFactor*len(text), maxWorkspaceBytes)); err != nil {
		return types.Null, err
	}
	return types.NewTextSearchResult(configuration.ParseDocument(text, ctx.countWork))
}

// queryInput has the arguments from which a tsquery was parsed.
type queryInput struct {
	configuration textsearch.Configuration
	syntax        textsearch.Syntax
	text          string
}

// parsedQuery is the last result of a query parser. A statement usually asks for it again with each row.
type parsedQuery struct {
	input  queryInput
	result textsearch.Query
}

func newQueryParser(syntax textsearch.Syntax) textParser {
	return func(ctx *Context, configuration textsearch.Configuration, text string) (types.Datum, error) {
		if last := ctx.lastQuery; last != nil && last.input == (queryInput{configuration, syntax, text}) {
			return types.NewTextSearchResult(last.result, nil)
		}
		if err := ctx.reserveWorkspace(textsearch.EstimateParsingBytes(text)); err != nil {
			return types.Null, err
		}
		result, err := configuration.ParseQuery(text, syntax, ctx.countWork)
		if err == nil && ctx.isCaching && len(text) < MinCountedBytes {
			ctx.lastQuery = &parsedQuery{queryInput{configuration, syntax, strings.Clone(text)}, result}
		}
		return types.NewTextSearchResult(result, err)
	}
}

func (r registry) addMatchOperators() {
	vector, query := types.TSVector, types.TSQuery
	r.add("@@", types.Bool, matchVector, vector, query)
	r.add("@@", types.Bool, func(ctx *Context, values arguments) (types.Datum, error) {
		return matchVector(ctx, arguments{values[1], values[0]})
	}, query, vector)
	r.addStable("@@", types.Bool, matchDocument, types.Text, query)
	parsePlainQuery := newQueryParser(textsearch.PlainSyntax)
	r.addStable("@@", types.Bool, func(ctx *Context, values arguments) (_ types.Datum, err error) {
		values[1], err = parsePlainQuery(ctx, ctx.GetTextSearchConfiguration(), values[1].Text())
		if err != nil {
			return types.Null, err
		}
		return matchDocument(ctx, values)
	}, types.Text, types.Text)
	r.add("@@", types.Bool, nil, types.JSONB, types.Text)
}

func matchDocument(ctx *Context, values arguments) (_ types.Datum, err error) {
	values[0], err = parseDocument(ctx, ctx.GetTextSearchConfiguration(), values[0].Text())
	if err != nil {
		return types.Null, err
	}
	return matchVector(ctx, values)
}

func (c *Context) getSearchBudget() textsearch.Budget {
	return textsearch.Budget{CountWork: c.countWork, ReserveTotal: c.reserveSearchMemory}
}

// reserveSearchMemory applies the limit of NewIndexContext to new entries, since a store that builds an index has no pool to pay from.
func (c *Context) reserveSearchMemory(totalBytes int) error {
	if c.HasStoredEntry {
		return nil
	}
	return c.Reserve(totalBytes)
}

func matchVector(ctx *Context, values arguments) (types.Datum, error) {
	isMatch, err := values[0].TSVector().Matches(values[1].TSQuery(), ctx.getSearchBudget())
	return types.NewBool(isMatch), err
}

func setVectorWeight(_ *Context, values arguments) (types.Datum, error) {
	letter := values[1].Text()
	if letter == "" || textsearch.ParseWeight(letter[0]) < 0 {
		return types.Null, sqlerror.Newf(pgerrcode.InvalidParameterValue, "unrecognized weight: %q", letter)
	}
	return types.NewTextSearchResult(values[0].TSVector().SetWeight(textsearch.ParseWeight(letter[0])), nil)
}

// addRankFunction registers name([weights,] vector, query [, normalization]).
func (r registry) addRankFunction(name string, computeRank func(textsearch.Ranking, textsearch.Vector, textsearch.Query) (float32, error)) {
	parameters := []types.Type{types.Float4.Array(), types.TSVector, types.TSQuery, types.Int4}
	for _, used := range [][]types.Type{parameters, parameters[:3], parameters[1:], parameters[1:3]} {
		r.addFunction(name, function{result: types.Float4, parameters: used, evaluateList: func(ctx *Context, values []types.Datum) (types.Datum, error) {
			ranking := textsearch.Ranking{Weights: textsearch.DefaultWeights, Budget: ctx.getSearchBudget()}
			if used[0].IsArray {
				if err := setRankWeights(ctx, ranking.Weights[:], values[0]); err != nil {
					return types.Null, err
				}
				values = values[1:]
			}
			if len(values) > 2 {
				ranking.Normalization = int(values[2].Int())
			}
			rank, err := computeRank(ranking, values[0].TSVector(), values[1].TSQuery())
			return types.NewFloat(float64(rank)), err
		}})
	}
}

// setRankWeights keeps the weights whose element of array is negative.
func setRankWeights(ctx *Context, weights []float32, array types.Datum) error {
	elements, err := ctx.listElements(array)
	switch {
	case err != nil:
		return err
	case len(elements) < len(weights):
		return sqlerror.Newf(pgerrcode.ArraySubscriptError, "array of weights has %d elements, but needs %d", len(elements), len(weights))
	case slices.ContainsFunc(elements, types.Datum.IsNull):
		return sqlerror.New(pgerrcode.NullValueNotAllowedDataException, "array of weights must not contain nulls")
	}
	for index := range weights {
		switch weight := elements[index].Float(); {
		case weight > 1:
			return sqlerror.Newf(pgerrcode.InvalidParameterValue, "weight %g is greater than 1", float32(weight))
		case weight >= 0:
			weights[index] = float32(weight)
		}
	}
	return nil
}
