package expr

import (
	"cmp"
	"slices"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/data/types/jsonvalue"
)

// jsonFunctions is apart from builtins, so that its operators apply only if an operand is known to be JSON.
var jsonFunctions = func() registry {
	result := registry{}
	result.addJSONAccessors(types.JSON)
	result.addJSONAccessors(types.JSONB)
	result.addJSONBOperators()
	return result
}()

func hasJSONType(operand Expr) bool { return operand.Type().Element().IsJSON() }

// newJSONOperator returns nil if no operator of json or jsonb applies.
func newJSONOperator(name string, operands []Expr) (Expr, error) {
	return jsonFunctions.newTypedOperator(name, operands, hasJSONType)
}

// convertJSONToText returns what ->> does for the result of ->.
func convertJSONToText(value jsonvalue.Value) (types.Datum, error) {
	if value.GetKind() <= jsonvalue.Null {
		return types.Null, nil
	}
	text, err := value.GetText()
	return types.NewBytes(text), err
}

func checkJSONKind(value jsonvalue.Value, expected jsonvalue.Kind) error {
	if value.GetKind() != expected {
		return sqlerror.Newf(pgerrcode.InvalidParameterValue, "expected a JSON %s, but the value is of type %s", expected, value.GetKind())
	}
	return nil
}

func (r registry) addJSONAccessors(t types.Type) {
	addAccessor := func(name string, parameter types.Type, access func(jsonvalue.Value, types.Datum) jsonvalue.Value) {
		r.add(name, t, func(_ *Context, values arguments) (types.Datum, error) {
			return types.NewJSONResult(access(values[0].JSON(), values[1]), nil)
		}, t, parameter)
		r.add(name+">", types.Text, func(_ *Context, values arguments) (types.Datum, error) {
			return convertJSONToText(access(values[0].JSON(), values[1]))
		}, t, parameter)
	}
	addAccessor("->", types.Text, func(value jsonvalue.Value, key types.Datum) jsonvalue.Value { return value.GetField(key.Bytes()) })
	addAccessor("->", types.Int4, func(value jsonvalue.Value, index types.Datum) jsonvalue.Value {
		if t == types.JSONB && value.GetKind() < jsonvalue.Array && (index.Int() == 0 || index.Int() == -1) {
			return value // PostgreSQL stores a scalar as an array of one element.
		}
		return value.GetElement(int(index.Int()))
	})
	addAccessor("#>", types.Text.Array(), func(value jsonvalue.Value, path types.Datum) jsonvalue.Value {
		for step := range path.Elements() {
			if step.IsNull() {
				return nil
			}
			value = value.GetChild(step.Bytes())
		}
		return value
	})
	r.add(t.String()+"_typeof", types.Text, func(_ *Context, values arguments) (types.Datum, error) {
		return types.NewText(values[0].JSON().GetKind().String()), nil
	}, t)
	r.add(t.String()+"_array_length", types.Int4, func(_ *Context, values arguments) (types.Datum, error) {
		return types.NewInt(int64(values[0].JSON().CountMembers())), checkJSONKind(values[0].JSON(), jsonvalue.Array)
	}, t)
	addSet := func(suffix string, kind jsonvalue.Kind, element types.Type, convert func(key, value jsonvalue.Value) (types.Datum, error)) {
		r.add(t.String()+suffix, element.Array(), func(_ *Context, values arguments) (types.Datum, error) {
			var packed []byte
			for key, value := range values[0].JSON().Members() {
				converted, err := convert(key, value)
				if err != nil {
					return types.Null, err
				}
				packed = converted.AppendPacked(packed)
			}
			return types.NewBytes(packed), checkJSONKind(values[0].JSON(), kind)
		}, t)
	}
	// The functions named each give the values here. The binder pairs them with those of object_keys.
	for suffix, kind := range map[string]jsonvalue.Kind{"_array_elements": jsonvalue.Array, "_each": jsonvalue.Object} {
		addSet(suffix, kind, t, func(_, value jsonvalue.Value) (types.Datum, error) { return types.NewBytes(value), nil })
		addSet(suffix+"_text", kind, types.Text, func(_, value jsonvalue.Value) (types.Datum, error) { return convertJSONToText(value) })
	}
	addSet("_object_keys", jsonvalue.Object, types.Text, func(key, _ jsonvalue.Value) (types.Datum, error) { return convertJSONToText(key) })
}

// IsJSONSetFunction reports whether name returns a set, which NewFunction returns as an array.
func IsJSONSetFunction(name string) bool {
	return slices.ContainsFunc(jsonFunctions[name], func(overload *function) bool { return overload.result.IsArray })
}

func (r registry) addJSONBOperators() {
	t := types.JSONB
	for wholeIndex, name := range []string{"@>", "<@"} {
		r.add(name, types.Bool, func(ctx *Context, values arguments) (types.Datum, error) {
			// The test can read one operand for each member of the other.
			const bytesPerMember = 8
			if err := ctx.countWork(len(values[0].Bytes()) * len(values[1].Bytes()) / bytesPerMember); err != nil {
				return types.Null, err
			}
			isContained, err := values[wholeIndex].JSON().Contains(values[1-wholeIndex].JSON())
			return types.NewBool(isContained), err
		}, t, t)
	}
	r.add("? jsonb_exists", types.Bool, func(_ *Context, values arguments) (types.Datum, error) {
		return types.NewBool(values[0].JSON().HasKey(values[1].Bytes())), nil
	}, t, types.Text)
	for name, needsAll := range map[string]bool{"?|": false, "?&": true} {
		r.addKeyListOperator(name, types.Bool, func(_ *Context, values arguments) (types.Datum, error) {
			for key := range values[1].Elements() {
				if !key.IsNull() && values[0].JSON().HasKey(key.Bytes()) != needsAll {
					return types.NewBool(!needsAll), nil
				}
			}
			return types.NewBool(needsAll), nil
		})
	}
	r.add("||", t, func(ctx *Context, values arguments) (types.Datum, error) {
		if err := ctx.reserveNormalization(values[:2]...); err != nil {
			return types.Null, err
		}
		return types.NewJSONResult(jsonvalue.Concatenate(values[0].JSON(), values[1].JSON()))
	}, t, t)
	r.add("-", t, func(ctx *Context, values arguments) (types.Datum, error) {
		if err := ctx.reserveNormalization(values[0]); err != nil {
			return types.Null, err
		}
		return types.NewJSONResult(values[0].JSON().DeleteKey(values[1].Bytes()))
	}, t, types.Text)
	r.add("-", t, func(_ *Context, values arguments) (types.Datum, error) {
		return types.NewJSONResult(values[0].JSON().DeleteElement(int(values[1].Int())))
	}, t, types.Int4)
	r.addKeyListOperator("-", t, func(ctx *Context, values arguments) (_ types.Datum, err error) {
		result, err := values[0].JSON(), ctx.reserveNormalization(values[0])
		for key := range values[1].Elements() {
			if !key.IsNull() && err == nil {
				result, err = result.DeleteKey(key.Bytes())
				err = cmp.Or(err, ctx.countWork(len(result)))
			}
		}
		return types.NewJSONResult(result, err)
	})
	r.add("#-", t, func(ctx *Context, values arguments) (types.Datum, error) {
		return setJSONPath(ctx, []types.Datum{values[0], values[1], types.Null, types.NewBool(false)})
	}, t, types.Text.Array())
	parameters := []types.Type{t, types.Text.Array(), t, types.Bool}
	r.addFunction("jsonb_set", function{result: t, parameters: parameters, evaluateList: setJSONPath})
	r.addFunction("jsonb_set", function{result: t, parameters: parameters[:3], evaluateList: setJSONPath})
}

// addKeyListOperator registers an operator that reads its jsonb once for each key of an array.
func (r registry) addKeyListOperator(name string, result types.Type, evaluate evaluator) {
	r.add(name, result, func(ctx *Context, values arguments) (types.Datum, error) {
		readBytes := len(values[0].Bytes()) * int(CountElements(values[1]))
		if err := cmp.Or(jsonvalue.CheckReadBytes(readBytes), ctx.countWork(readBytes)); err != nil {
			return types.Null, err
		}
		return evaluate(ctx, values)
	}, types.JSONB, types.Text.Array())
}

// newJSONSubscript returns value[step], whose step is an integer or a text.
func newJSONSubscript(value, step Expr) (Expr, error) {
	if !CanCastImplicitly(step.Type(), types.Int4) && !step.Type().IsText() {
		return nil, sqlerror.Newf(pgerrcode.DatatypeMismatch, "subscript of jsonb has type %s, not integer or text", step.Type())
	}
	return newPathExtraction("#>", types.JSONB, []Expr{value, step})
}

func setJSONPath(ctx *Context, values []types.Datum) (types.Datum, error) {
	mayCreate := len(values) < 4 || values[3].Bool()
	steps, err := ctx.listElements(values[1])
	switch {
	case err != nil:
		return types.Null, err
	case values[0].JSON().GetKind() < jsonvalue.Array:
		return types.Null, sqlerror.New(pgerrcode.InvalidParameterValue, "cannot set path in scalar")
	case !mayCreate && len(values[0].JSON()) == len("[]"):
		// PostgreSQL does not look at the path then.
		return values[0], nil
	}
	if err := ctx.reserveNormalization(values[0], values[2]); err != nil {
		return types.Null, err
	}
	path := make([][]byte, len(steps))
	for i, step := range steps {
		if !step.IsNull() {
			path[i] = append([]byte{}, step.Bytes()...)
		}
	}
	return types.NewJSONResult(values[0].JSON().SetPath(path, values[2].JSON(), mayCreate, ctx.countWork))
}

func newJSONScalarConversion(target types.Type) conversion {
	source, kind := types.Numeric, jsonvalue.Number
	if target == types.Bool {
		source, kind = types.Bool, jsonvalue.Boolean
	}
	parse, convert := newInputCast(source).convert, findCast(source, target).convert
	return func(ctx *Context, value types.Datum) (types.Datum, error) {
		if value.JSON().GetKind() == jsonvalue.Null {
			return types.Null, nil
		}
		if err := checkJSONKind(value.JSON(), kind); err != nil {
			return types.Null, err
		}
		scalar, err := parse(ctx, value)
		if err != nil || convert == nil {
			return scalar, err
		}
		return convert(ctx, scalar)
	}
}
