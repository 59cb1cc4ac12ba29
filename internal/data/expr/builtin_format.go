package expr

import (
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/data/types/datetime"
)

const maxTemplateBytes = 1 << 10

func (r registry) addFormattingFunctions() {
	for _, t := range timestampTypes {
		r.addStable("to_char", types.Text, func(ctx *Context, values arguments) (types.Datum, error) {
			if !datetime.IsFinite(values[0].Int()) || values[1].Text() == "" {
				return types.Null, nil
			}
			if err := checkSize(int64(len(values[1].Text())), maxTemplateBytes); err != nil {
				return types.Null, err
			}
			text, err := datetime.FormatTemplate(values[0].Int(), t == types.TimestampTZ, ctx.Location, values[1].Text())
			return types.NewText(text), err
		}, t, types.Text)
	}
	for _, t := range []types.Type{types.Int4, types.Int8, types.Numeric} {
		convert := findCast(t, types.Numeric).convert
		r.addStable("to_char", types.Text, func(ctx *Context, values arguments) (types.Datum, error) {
			if convert != nil {
				values[0], _ = convert(ctx, values[0]) // Every integer is a numeric.
			}
			text, err := values[0].Numeric().FormatTemplate(values[1].Text())
			return types.NewText(text), err
		}, t, types.Text)
	}
	for _, t := range []types.Type{types.Float4, types.Float8, types.Interval} {
		r.add("to_char", types.Text, nil, t, types.Text)
	}
}
