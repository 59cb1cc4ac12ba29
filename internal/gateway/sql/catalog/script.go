package catalog

// Phase orders the statements that recreate a catalog.
type Phase int

// The phases.
const (
	BeforeTables Phase = iota
	AfterTables
)

// ScriptStatement is one statement of a dump, without its semicolon.
type ScriptStatement struct {
	Phase Phase
	Text  string
}

// ListScriptStatements returns the statements that recreate everything but the tables, in an order that works.
func (c *Catalog) ListScriptStatements() (statements []ScriptStatement) {
	for _, schema := range c.ListObjects(KindSchema) {
		if schema.Name != PublicSchemaName {
			statements = append(statements, ScriptStatement{BeforeTables, "CREATE SCHEMA IF NOT EXISTS " + FormatName(schema)})
		}
	}
	return statements
}
