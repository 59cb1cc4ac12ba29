package catalog

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
)

// maxCachedSearchPathCount bounds the search paths for which one catalog version keeps a Catalog.
const maxCachedSearchPathCount = 256

var errInvalidName error = sqlerror.New(pgerrcode.InvalidName, "invalid name syntax")

// systemRelationNames has the relations of SystemSchemaName.
var systemRelationNames = map[string]bool{}

// RegisterSystemRelation makes a relation of SystemSchemaName hide those of the same name in the search path, so that no
// role can redirect another's query of it. It may be called only during initialization.
func RegisterSystemRelation(name string) { systemRelationNames[name] = true }

// standardRelationNames has the relations of StandardSchemaName.
var standardRelationNames = map[string]bool{}

// RegisterStandardRelation is RegisterSystemRelation for StandardSchemaName, which only a search path that lists it has.
func RegisterStandardRelation(name string) { standardRelationNames[name] = true }

// IsSystemSchema reports whether name is a schema of system relations.
func IsSystemSchema(name string) bool { return name == SystemSchemaName || name == StandardSchemaName }

// IsStandardRelationOnPath reports whether the search path has StandardSchemaName, and that has a relation with the name.
func (c *Catalog) IsStandardRelationOnPath(name string) bool {
	return standardRelationNames[name] && slices.Contains(c.fullSearchPath, StandardSchemaName)
}

// GetFullSearchPath returns SearchPath with the system schemas that the setting lists.
func (c *Catalog) GetFullSearchPath() []string { return c.fullSearchPath }

// JoinName returns the full name of a member of a schema: schema.name, or only name in the schema "public". So
// "a.b" in that schema and b in the schema a cannot both exist.
func JoinName(schema, name string) string {
	if schema == "" || schema == PublicSchemaName {
		return name
	}
	return schema + "." + name
}

// FormatQualifiedName returns the SQL for a name in schema, which is "public" if it is empty.
func FormatQualifiedName(schema, name string) string {
	return QuoteName(cmp.Or(schema, PublicSchemaName)) + "." + QuoteName(name)
}

// EncodeSchemaName returns the form of a schema's name that descriptors hold, which is empty for "public".
func EncodeSchemaName(name string) string {
	if name == PublicSchemaName {
		return ""
	}
	return name
}

// NewUndefinedSchemaError returns SQLSTATE 3F000.
func NewUndefinedSchemaError(name string) *sqlerror.Error { return KindSchema.NewUndefinedError(name) }

// HasSchema reports whether the schema exists.
func (c *Catalog) HasSchema(name string) bool { return c.HasName(KindSchema, name) }

// ResolveName returns the full name that name has in the namespace of kind, or "" if there is none. An empty schema
// stands for the search path.
func (c *Catalog) ResolveName(kind Kind, schema, name string) string {
	candidates := c.SearchPath
	if schema != "" || !kind.IsInSchema() {
		candidates = []string{schema}
	} else if kind.getKey(name) == name && isSystemRelationName(name) {
		candidates = candidates[:min(c.systemSchemaIndex, len(candidates))]
	} else if kind.getKey(name) == name && c.IsStandardRelationOnPath(name) {
		candidates = c.fullSearchPath[:slices.Index(c.fullSearchPath, StandardSchemaName)]
	}
	for _, candidate := range candidates {
		fullName := JoinName(candidate, name)
		if entry := c.byKey[kind.getKey(fullName)]; entry != nil && entry.GetProperties().Schema == EncodeSchemaName(candidate) {
			return fullName
		}
	}
	return ""
}

// ResolveObject returns the object that ResolveName finds, or nil if there is none or it is of another kind.
func (c *Catalog) ResolveObject(kind Kind, schema, name string) *Object {
	return c.FindObject(kind, c.ResolveName(kind, schema, name))
}

// ResolveRelation returns the table, view or sequence with the given schema, which may be empty, and name.
func (c *Catalog) ResolveRelation(schema, name string) (Entry, error) {
	fullName := c.ResolveName(KindTable, schema, name)
	switch entry := c.byKey[fullName]; {
	case entry != nil && entry.GetKey() == fullName:
		return entry, nil
	case entry != nil:
		return nil, sqlerror.Newf(pgerrcode.WrongObjectType, `"%s" is an index`, name)
	case cmp.Or(schema, SystemSchemaName) == SystemSchemaName && systemRelationNames[name]:
		return nil, sqlerror.Newf(pgerrcode.InsufficientPrivilege, `permission denied: "%s" is a system catalog`, name)
	case schema != "":
		name = schema + "." + name
	}
	return nil, sqlerror.Newf(pgerrcode.UndefinedTable, `relation "%s" does not exist`, name)
}

// FindHiddenSchema returns schema, unless that is empty and a system relation hides a relation with the name on the search
// path: then it returns the schema of that relation. It serves statements that a system relation can only fail, and in which
// the dumps of release 0.2 omit the schema.
func (c *Catalog) FindHiddenSchema(schema, name string) string {
	if schema != "" || !isSystemRelationName(name) {
		return schema
	}
	for _, candidate := range c.SearchPath {
		if candidate = cmp.Or(candidate, PublicSchemaName); c.ResolveName(KindTable, candidate, name) != "" {
			return candidate
		}
	}
	return ""
}

// HasHiddenRelation reports whether FindHiddenSchema finds a schema for any name.
func (c *Catalog) HasHiddenRelation() bool {
	isHidden := func(name string) bool { return c.FindHiddenSchema("", name) != "" }
	return slices.ContainsFunc(postgresRelationNames, isHidden) || slices.ContainsFunc(slices.Collect(maps.Keys(systemRelationNames)), isHidden)
}

// QualifyHiddenName applies FindHiddenSchema to a name as SQL spells it.
func (c *Catalog) QualifyHiddenName(text string) string {
	if schema, name, err := SplitQualifiedName(text); err == nil && c.FindHiddenSchema(schema, name) != schema {
		return FormatQualifiedName(c.FindHiddenSchema(schema, name), name)
	}
	return text
}

// SplitQualifiedName returns the parts of a name as SQL spells it. schema may be empty.
func SplitQualifiedName(text string) (schema, name string, err error) {
	const maxPartCount = 3
	parts, err := splitIdentifiers(text, '.', maxPartCount)
	if len(parts) == 0 {
		return "", "", cmp.Or(err, errInvalidName)
	}
	parts = append(make([]string, maxPartCount-len(parts)), parts...)
	return types.TruncateName(parts[1]), types.TruncateName(parts[2]), CheckDatabase(parts[0])
}

// ResolveRelationText is ResolveRelation for a name as SQL spells it.
func (c *Catalog) ResolveRelationText(text string) (Entry, error) {
	schema, name, err := SplitQualifiedName(text)
	if err != nil {
		return nil, err
	}
	return c.ResolveRelation(schema, name)
}

// ResolveTable returns the table with the given schema, which may be empty, and name.
func (c *Catalog) ResolveTable(schema, name string) (*Table, error) {
	entry, err := c.ResolveRelation(schema, name)
	table, isTable := entry.(*Table)
	if !isTable && (err == nil || sqlerror.HasCode(err, pgerrcode.WrongObjectType)) {
		return nil, KindTable.NewWrongKindError(name)
	}
	return table, err
}

// GetCreationSchema returns the encoded name of the schema of a new object. An empty schema stands for the search path.
func (c *Catalog) GetCreationSchema(schema string) (string, error) {
	switch {
	case schema == "" && len(c.SearchPath) == 0:
		return "", sqlerror.New(pgerrcode.InvalidSchemaName, "no schema has been selected to create in")
	case schema == "":
		schema = c.SearchPath[0]
	case !c.HasSchema(schema):
		return "", NewUndefinedSchemaError(schema)
	}
	return EncodeSchemaName(schema), nil
}

// NameScope is all that binding reads of a catalog apart from its contents.
type NameScope struct {
	fullSearchPath []string
	// userID is 0 except in a catalog of the past, whose use of a name can depend on a schema that it lacks.
	userID uint32
}

// GetNameScope returns what, together with Version, determines the meaning of a statement.
func (c *Catalog) GetNameScope() NameScope {
	scope := NameScope{fullSearchPath: c.fullSearchPath}
	if c.present != nil && c.user != nil {
		scope.userID = c.user.ID
	}
	return scope
}

// IsEqual reports whether each name means the same in s and in other.
func (s NameScope) IsEqual(other NameScope) bool {
	return s.userID == other.userID && slices.Equal(s.fullSearchPath, other.fullSearchPath)
}

// SearchPathSetting is a value of the setting search_path.
type SearchPathSetting struct {
	Text string
	// Schemas may have "$user", and schemas that do not exist.
	Schemas []string
}

type searchPathKey struct{ text, userName string }

// searchPathCache is replaced as a whole, so that a statement reads it without a lock.
type searchPathCache = atomic.Pointer[map[searchPathKey]*Catalog]

// WithSearchPath returns the same version with the search path that setting gives the user.
func (c *Catalog) WithSearchPath(setting SearchPathSetting, userName string) *Catalog {
	key := searchPathKey{setting.Text, userName}
	cached := c.searchPaths.Load()
	if cached != nil {
		if result := (*cached)[key]; result != nil {
			return result
		}
	}
	result := &Catalog{Version: c.Version, contents: c.contents}
	if role := c.FindObject(KindRole, userName); role != nil {
		result.user = c.NewPrincipal(role.ID)
	}
	result.setSearchPath(setting.Schemas, userName)
	extended := map[searchPathKey]*Catalog{key: result}
	if cached != nil && len(*cached) < maxCachedSearchPathCount {
		maps.Copy(extended, *cached)
	}
	c.searchPaths.Store(&extended)
	return result
}

// setSearchPath gives a new catalog those of schemas that exist, and that its user may use.
func (c *Catalog) setSearchPath(schemas []string, userName string) {
	for _, schema := range schemas {
		if schema == "$user" {
			schema = userName
		}
		object := c.FindObject(KindSchema, schema)
		isUsable := object != nil && (c.user == nil || c.user.HasAny(object, Usage))
		if !isUsable && !IsSystemSchema(schema) || slices.Contains(c.fullSearchPath, schema) {
			continue
		}
		c.fullSearchPath = append(c.fullSearchPath, schema)
		if schema == SystemSchemaName {
			c.systemSchemaIndex = len(c.SearchPath)
		}
		if isUsable {
			c.SearchPath = append(c.SearchPath, schema)
		}
	}
}

// SplitIdentifiers splits text at each separator outside double quotes, and unquotes or lower-cases the parts.
func SplitIdentifiers(text string, separator rune) (names []string, err error) {
	// The longest list of publications, of 1 MiB, has this many names.
	const maxNameCount = 1 << 19
	return splitIdentifiers(text, separator, maxNameCount)
}

// splitIdentifiers stops after maxCount names, since their list can be many times larger than text.
func splitIdentifiers(text string, separator rune, maxCount int) (names []string, err error) {
	isQuoted := false
	parts := strings.FieldsFuncSeq(text, func(character rune) bool {
		isQuoted = isQuoted != (character == '"')
		return character == separator && !isQuoted
	})
	for part := range parts {
		switch part = strings.TrimSpace(part); {
		case part != "" && len(names) == maxCount:
			return nil, errInvalidName
		case len(part) >= 2 && part[0] == '"' && part[len(part)-1] == '"':
			names = append(names, strings.ReplaceAll(part[1:len(part)-1], `""`, `"`))
		case strings.ContainsAny(part, `" `):
			return nil, errInvalidName
		case part != "":
			names = append(names, strings.Map(convertASCIIToLower, part))
		}
	}
	return names, nil
}

func convertASCIIToLower(character rune) rune {
	if 'A' <= character && character <= 'Z' {
		return character + 'a' - 'A'
	}
	return character
}
