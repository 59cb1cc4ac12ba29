package expr

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/google/uuid"
	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/data/types"
)

func (r registry) addSessionFunctions() {
	text := types.Text
	addGetter := func(names string, result types.Type, get func(Session) types.Datum) {
		r.addStable(names, result, func(ctx *Context, _ arguments) (types.Datum, error) { return get(ctx.Session), nil })
	}
	addGetter("current_user current_role user", types.Name, func(session Session) types.Datum { return types.NewText(session.GetUser()) })
	r.addStable("session_user", types.Name, func(ctx *Context, _ arguments) (types.Datum, error) {
		return getSetting(ctx, arguments{types.NewText("session_authorization")})
	})
	addGetter("current_database current_catalog", types.Name, func(session Session) types.Datum { return types.NewText(session.GetDatabase()) })
	addGetter("pg_backend_pid", types.Int4, func(session Session) types.Datum { return types.NewInt(int64(session.GetBackendPID())) })
	addGetter("current_schema", types.Name, func(session Session) types.Datum {
		if path := session.GetSearchPath(); len(path) > 0 {
			return types.NewText(path[0])
		}
		return types.Null
	})
	// Drivers ask this to find a primary.
	addGetter("pg_is_in_recovery", types.Bool, func(session Session) types.Datum {
		value, _ := session.GetSetting("in_hot_standby")
		return types.NewBool(value == "on")
	})
	r.addStable("current_schemas", types.Name.Array(), func(ctx *Context, values arguments) (types.Datum, error) {
		var schemas []types.Datum
		path := ctx.Session.GetSearchPath()
		if values[0].Bool() && !slices.Contains(path, "pg_catalog") {
			schemas = append(schemas, types.NewText("pg_catalog"))
		}
		for _, name := range path {
			schemas = append(schemas, types.NewText(name))
		}
		return types.NewArray(schemas), nil
	}, types.Bool)
	r.addStable("version", text, func(ctx *Context, _ arguments) (types.Datum, error) {
		version, err := ctx.Session.GetSetting("server_version")
		number, _, _ := strings.Cut(version, " ")
		return types.NewText("PostgreSQL " + number + " (Ordex)"), err
	})
	r.addStable("current_setting", text, getSetting, text)
	r.addStable("current_setting", text, getSetting, text, types.Bool)
	r.addFunction("set_config", function{
		result: text, evaluate: changeSetting, parameters: []types.Type{text, text, types.Bool}, volatility: volatile, acceptsNull: true,
	})
	for name, terminates := range map[string]bool{"pg_cancel_backend": false, "pg_terminate_backend": true} {
		r.addVolatile(name, types.Bool, func(ctx *Context, values arguments) (types.Datum, error) {
			exists, err := ctx.Session.SignalBackend(int32(values[0].Int()), terminates)
			return types.NewBool(exists), err
		}, types.Int4)
	}
	r.addLockFunctions()
	r.addVolatile("pg_sleep", types.Void, sleepSeconds, types.Float8)
	for names, generate := range map[string]func() (uuid.UUID, error){"gen_random_uuid uuidv4 uuid_generate_v4": uuid.NewRandom, "uuidv7": uuid.NewV7} {
		r.addVolatile(names, types.UUID, func(*Context, arguments) (types.Datum, error) {
			value, err := generate()
			return types.NewBytes(value[:]), err
		})
	}
}

// getSetting implements current_setting(name [, missing_ok]).
func getSetting(ctx *Context, values arguments) (types.Datum, error) {
	value, err := ctx.Session.GetSetting(values[0].Text())
	if values[1].Bool() && sqlerror.HasCode(err, pgerrcode.UndefinedObject) {
		return types.Null, nil
	}
	return types.NewText(value), err
}

// changeSetting implements set_config(name, value, is_local). A NULL value resets the setting, and a NULL is_local is false.
func changeSetting(ctx *Context, values arguments) (types.Datum, error) {
	if values[0].IsNull() {
		return types.Null, sqlerror.New(pgerrcode.NullValueNotAllowedDataException, "SET requires parameter name")
	}
	var value *string
	if !values[1].IsNull() {
		value = new(strings.Clone(values[1].Text()))
	}
	if err := ctx.Session.SetSetting(strings.Clone(values[0].Text()), value, values[2].Bool()); err != nil {
		return types.Null, err
	}
	identifiers := ctx.Identifiers
	ctx.Environment = ctx.Session.NewEnvironment(ctx.TransactionTime)
	ctx.Identifiers = identifiers
	ctx.invalidateListsOfSettings()
	return getSetting(ctx, arguments{values[0]})
}

// HasSessionEffect reports whether root calls a volatile function that reads or changes the state of the session or the cluster.
func HasSessionEffect(root Expr) bool {
	return containsNode(root, func(node Expr) bool {
		call, isCall := node.(*Call)
		return isCall && call.function.volatility == volatile && !slices.Contains(statelessVolatileFunctions, call.function.name)
	})
}

var statelessVolatileFunctions = strings.Fields("random clock_timestamp pg_sleep gen_random_uuid uuidv4 uuid_generate_v4 uuidv7 " + executionNumberName)

func sleepSeconds(ctx *Context, values arguments) (types.Datum, error) {
	if seconds := values[0].Float(); seconds > 0 {
		duration := time.Duration(min(seconds, math.MaxInt32) * float64(time.Second))
		defer wait.Suspend(ctx.Session.GetStatementContext()).Resume()
		if err := wait.Sleep(ctx.Session.GetStatementContext(), duration); err != nil {
			return types.Null, err
		}
	}
	return types.NewText(""), nil
}
