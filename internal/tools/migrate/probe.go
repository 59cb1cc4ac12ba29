package migrate

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"ordex.invalid/ordex.git/internal/tools/sqlclient"
)

const (
	defaultRemedy     = "Rewrite or drop it in the source."
	applicationRemedy = "Move its logic into the application, and drop it."

	defaultPrivilegesKind = "default privileges of"
)

// remedies has the advice for each kind of object that needs more than defaultRemedy.
var remedies = map[string]string{
	"function": applicationRemedy, "trigger": applicationRemedy, "rule": applicationRemedy, "row security of": applicationRemedy,
	"default of":     "Let the application supply the value, or use an expression that Ordex has.",
	"extension":      "Replace its uses, and drop it.",
	"index":          "Replace it with an index that Ordex has, or drop it if no query needs it.",
	"inheritance of": "Use declarative partitions, which become one table, or a view with UNION ALL.",
	"type":           "Change its columns to a built-in type or an enum, and drop it.",
	"role":           "Give it LOGIN and a password in Ordex before the cutover, if the application uses it.",
	"membership of":  "Grant the privileges directly in Ordex, if the application needs them.",
	"setting":        "Make sure that the application does not depend on it.",
	"comment on":     "None is needed.",

	"connection limit of": "Limit its connections in the application or in a pooler.",
	"large objects of":    "Move them into a bytea column or an object store.",
}

// prober learns what the target accepts by creating each object in a savepoint.
type prober struct {
	target *pgx.Conn
	// publishesGenerated is set if the source can publish stored generated columns.
	publishesGenerated bool
	findings           []Finding
	// earlierGrantees has PUBLIC, and the quoted names of the source's roles that the target had before.
	earlierGrantees []string
	// conflictingSequences has the names of the source's sequences and identities that are those of other sequences in the target.
	conflictingSequences []string
	// existingSerials has the names of the source's serial sequences that the target had before,
	// and conflictingSerials those of them that an identity is paired with.
	existingSerials, conflictingSerials []string
	// err is the first error that is not a refusal. No statement runs after it.
	err error
}

func getMessage(err error) string {
	if cause, isServerError := errors.AsType[*pgconn.PgError](err); isServerError {
		return cause.Message
	}
	return err.Error()
}

func hasCode(err error, codes ...string) bool {
	return slices.Contains(codes, sqlclient.GetSQLState(err))
}

func isDuplicate(err error) bool {
	return hasCode(err, pgerrcode.DuplicateTable, pgerrcode.DuplicateObject)
}

func (p *prober) addFinding(severity Severity, object, problem, remedy string) {
	p.findings = append(p.findings, Finding{severity, object, problem, remedy})
}

func (p *prober) execute(ctx context.Context, statement string) {
	if p.err == nil {
		p.err = executeStatement(ctx, p.target, statement)
	}
}

// tryStatement returns the error with which the target refuses statement. It keeps the effect only if isKept.
func (p *prober) tryStatement(ctx context.Context, statement string, isKept bool) (refusal error) {
	if p.execute(ctx, "SAVEPOINT probe"); p.err != nil {
		return p.err
	}
	switch refusal = executeDefinition(ctx, p.target, statement); {
	case refusal != nil && (isTransient(refusal) || sqlclient.GetSQLState(refusal) == ""):
		p.err = refusal
	case refusal != nil || !isKept:
		p.execute(ctx, "ROLLBACK TO probe; RELEASE probe")
	default:
		p.execute(ctx, "RELEASE probe")
	}
	return refusal
}

// createSchema returns objects in an order in which they can be created. It undoes those that follow the rows.
func (p *prober) createSchema(ctx context.Context, roles []*roleObject, objects []*object) ([]*object, error) {
	p.createRoles(ctx, roles)
	lateIndex := slices.IndexFunc(objects, func(o *object) bool { return o.IsAfterRows })
	if lateIndex < 0 {
		lateIndex = len(objects)
	}
	// The default privileges follow every relation, also a postponed view, which would otherwise get them.
	defaultsIndex := slices.IndexFunc(objects[:lateIndex], func(o *object) bool { return o.Kind == defaultPrivilegesKind })
	if defaultsIndex < 0 {
		defaultsIndex = lateIndex
	}
	ordered := p.createObjects(ctx, objects[:defaultsIndex])
	ordered = append(ordered, p.createObjects(ctx, objects[defaultsIndex:lateIndex])...)
	p.execute(ctx, "SAVEPOINT before_rows")
	ordered = append(ordered, p.createObjects(ctx, objects[lateIndex:])...)
	p.execute(ctx, "ROLLBACK TO before_rows")
	return ordered, p.err
}

// createObjects repeats the objects that may depend on later ones, for as long as one of them succeeds.
func (p *prober) createObjects(ctx context.Context, pending []*object) (ordered []*object) {
	for isLastPass := false; len(pending) > 0 && p.err == nil; {
		var postponed []*object
		for _, o := range pending {
			refusal := p.createObject(ctx, o)
			lacksDependency := hasCode(refusal, pgerrcode.UndefinedTable, pgerrcode.ObjectNotInPrerequisiteState)
			switch {
			case refusal == nil:
			case isDuplicate(refusal) && !o.isInTarget():
				p.addFinding(SeverityError, o.String(), getMessage(refusal)+" in Ordex, but belongs to another object", "Rename or drop that in Ordex.")
			case o.IsExisting:
				p.addFinding(SeverityNote, o.String(), "it exists in Ordex, and keeps its definition", "Drop it in Ordex to get the definition of the source.")
				if o.Kind == "table" || o.Kind == "sequence" {
					p.resetReadOnly(ctx, o.Kind, o.Name)
				}
			case lacksDependency && !isLastPass:
				postponed = append(postponed, o)
				continue
			case o.Kind == "validation of" || lacksDependency && slices.Contains([]string{"owner of", "privileges of", "rows of", "comment on"}, o.Kind):
				// The foreign key or the relation has a finding.
			case o.Kind == "owner of" && (strings.HasPrefix(o.Name, "view ") || strings.HasPrefix(o.Name, "materialized view ")):
				p.addFinding(SeverityError, o.String(), getMessage(refusal)+", so the view would read with the privileges of a superuser", "Give it another owner in the source.")
			case o.Kind == "comment on":
				p.reportRefusal(SeverityNote, o, refusal)
			default:
				p.reportRefusal(SeverityUnsupported, o, refusal)
			}
			p.revokePrivileges(ctx, o)
			ordered = append(ordered, o)
		}
		pending, isLastPass = postponed, len(postponed) == len(pending)
	}
	return ordered
}

// createObject runs the first statement of o that the target accepts, and returns the refusal of the exact one.
func (p *prober) createObject(ctx context.Context, o *object) (refusal error) {
	if o.Table != nil {
		return p.createTable(ctx, o)
	}
	if slices.ContainsFunc(p.conflictingSequences, o.refersToSequence) {
		return errors.New("in Ordex, the sequence of that name belongs to another column")
	}
	// The identity would be paired with no sequence, so its column could get used values.
	if o.Kind == "column of sequence" && slices.Contains(p.conflictingSerials, o.Name) {
		return errors.New("in Ordex, the sequence of that name belongs to another column, so give it another name in the source")
	}
	for _, statement := range slices.Compact(slices.Clone(o.Statements)) {
		err := p.tryStatement(ctx, statement, true)
		if err == nil {
			o.AcceptedStatement = statement
			return refusal
		}
		o.IsExisting = isDuplicate(err) && p.hasObject(ctx, o)
		if o.Kind == "identity" && hasCode(err, pgerrcode.ObjectNotInPrerequisiteState) && p.err == nil {
			var sequenceName string
			sequenceName, p.err = queryTargetSequence(ctx, p.target, o)
			o.IsExisting = sequenceName != ""
			if slices.Contains(p.existingSerials, sequenceName) {
				p.conflictingSerials = append(p.conflictingSerials, sequenceName)
			}
		}
		if o.Kind == "sequence" && o.IsExisting && o.Owner.TableName != "" {
			p.existingSerials = append(p.existingSerials, o.Name)
		}
		if o.isSequence() && p.hasOtherSequence(ctx, o) {
			p.conflictingSequences = append(p.conflictingSequences, o.Name)
		}
		if o.IsExisting {
			return err
		}
		refusal = cmp.Or(refusal, err)
	}
	return cmp.Or(refusal, errors.New("it has no equivalent in Ordex"))
}

// hasOtherSequence reports whether the name of o, a sequence or an identity, is that of another sequence than its own in the target.
func (p *prober) hasOtherSequence(ctx context.Context, o *object) (isOther bool) {
	var targetName string
	if p.err == nil {
		targetName, p.err = queryTargetSequence(ctx, p.target, o)
	}
	if p.err == nil {
		isOther, p.err = queryValue[bool](ctx, p.target, "SELECT coalesce(to_regclass($1::text)::text <> $2::text, false)", o.Name, targetName)
	}
	return isOther
}

// existenceQueries has, by kind, the clauses of a query that finds an object in the target.
var existenceQueries = map[string]string{
	"table":             "FROM pg_class WHERE oid = to_regclass(@name::text) AND relkind = 'r'",
	"view":              "FROM pg_class WHERE oid = to_regclass(@name::text) AND relkind = 'v'",
	"materialized view": "FROM pg_class WHERE oid = to_regclass(@name::text) AND relkind = 'm'",
	"sequence":          "FROM pg_class WHERE oid = to_regclass(@name::text) AND relkind = 'S'",
	"type":              "FROM pg_type WHERE oid = to_regtype(@name::text) AND typtype = 'e'",
	"index": `FROM pg_index WHERE indexrelid = to_regclass(@name::text)
		AND strpos(replace(@statements::text, ' ON ONLY ', ' ON '), ' ON ' || indrelid::regclass::text || ' USING ') > 0`,
	"constraint": `FROM pg_constraint WHERE quote_ident(conname::text) || ' ON ' || conrelid::regclass::text = @name::text
		UNION ALL SELECT 1 FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE quote_ident(relname::text) || ' ON ' || indrelid::regclass::text = @name::text`,
}

// hasObject follows the refusal of a duplicate name, which may be that of another kind of object, or of an index of another table.
func (p *prober) hasObject(ctx context.Context, o *object) (exists bool) {
	if existenceQueries[o.Kind] == "" || p.err != nil {
		return true
	}
	exists, p.err = queryValue[bool](ctx, p.target, "SELECT EXISTS (SELECT 1 "+existenceQueries[o.Kind]+")",
		pgx.NamedArgs{"name": o.Name, "statements": strings.Join(o.Statements, ";")})
	return exists
}

func (p *prober) reportRefusal(severity Severity, o *object, refusal error) {
	outcome := " Otherwise it is omitted."
	if o.AcceptedStatement != "" {
		outcome = " Otherwise it becomes: " + o.AcceptedStatement
	}
	remedy := cmp.Or(remedies[o.Kind], defaultRemedy)
	if hasCode(refusal, pgerrcode.UndefinedTable) {
		remedy = "If that relation is a partition, define this on the partitioned table. If not, apply the relation's remedy."
	}
	p.addFinding(severity, o.String(), getMessage(refusal), remedy+outcome)
}
