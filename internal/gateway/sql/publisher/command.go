package publisher

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
)

// The replication commands. Each is also its command tag.
const (
	IdentifySystem   = "IDENTIFY_SYSTEM"
	CreateSlot       = "CREATE_REPLICATION_SLOT"
	AlterSlot        = "ALTER_REPLICATION_SLOT"
	DropSlot         = "DROP_REPLICATION_SLOT"
	StartReplication = "START_REPLICATION"
)

// The values of the option SNAPSHOT.
const SnapshotExport, SnapshotUse, SnapshotNothing = "export", "use", "nothing"

// Command is a command of the replication protocol.
type Command struct {
	Name, SlotName, PluginName, SnapshotAction string
	IsTemporary, Waits                         bool
	StartLSN                                   uint64
	Options                                    map[string]string
}

var (
	errPhysicalReplication = sqlerror.NewUnsupported("physical replication")
	commandNamePattern     = regexp.MustCompile(`^\s*(\w+)`)
	tokenPattern           = regexp.MustCompile(`(?:"[^"]*")+|(?:'[^']*')+|[^\s"'(),;]+|\S`)
	// legacySnapshotActions has the keywords from before PostgreSQL 15.
	legacySnapshotActions = map[string]string{"EXPORT_SNAPSHOT": SnapshotExport, "USE_SNAPSHOT": SnapshotUse, "NOEXPORT_SNAPSHOT": SnapshotNothing}
)

// maxTokenCount bounds the memory of parsing a command. Any further token is a syntax error.
const maxTokenCount = 256

// commandParser keeps its first error.
type commandParser struct {
	tokens []string
	err    error
}

// ParseCommand returns a command without a name if text is SQL.
func ParseCommand(text string) (Command, error) {
	command := Command{Name: strings.ToUpper(strings.TrimSpace(commandNamePattern.FindString(text)))}
	switch command.Name {
	case IdentifySystem, CreateSlot, AlterSlot, DropSlot, StartReplication:
	case "BASE_BACKUP", "TIMELINE_HISTORY", "READ_REPLICATION_SLOT", "UPLOAD_MANIFEST":
		return command, errPhysicalReplication
	default:
		return Command{}, nil
	}
	p := &commandParser{tokens: tokenPattern.FindAllString(text, maxTokenCount)[1:]}
	switch command.Name {
	case CreateSlot:
		p.parseCreation(&command)
	case AlterSlot:
		command.SlotName = p.readName()
		command.Options = p.readOptions("two_phase", "failover")
	case DropSlot:
		command.SlotName = p.readName()
		command.Waits = p.skipToken("WAIT")
	case StartReplication:
		p.parseStart(&command)
	}
	p.skipToken(";")
	p.checkSyntax(len(p.tokens) == 0)
	return command, p.err
}

func (p *commandParser) parseCreation(command *Command) {
	command.SlotName = p.readName()
	command.IsTemporary = p.skipToken("TEMPORARY")
	p.requireLogical()
	command.PluginName = p.readName()
	command.Options = p.readOptions("snapshot", "two_phase", "failover")
	command.SnapshotAction = cmp.Or(command.Options["snapshot"], SnapshotExport)
	p.skipToken("TWO_PHASE")
	for keyword, action := range legacySnapshotActions {
		if p.skipToken(keyword) {
			command.SnapshotAction = action
			break
		}
	}
	p.skipToken("TWO_PHASE")
	if !slices.Contains([]string{SnapshotExport, SnapshotUse, SnapshotNothing}, command.SnapshotAction) {
		p.setError(sqlerror.Newf(pgerrcode.InvalidParameterValue, `unrecognized value for option "snapshot": "%s"`, command.SnapshotAction))
	}
}

func (p *commandParser) parseStart(command *Command) {
	if p.skipToken("SLOT") {
		command.SlotName = p.readName()
	}
	p.requireLogical()
	lsn, err := types.ParseText(types.LSN, p.readName(), &types.Environment{})
	if p.checkSyntax(err == nil); err == nil {
		command.StartLSN = lsn.LSN()
	}
	command.Options = p.readOptions()
}

func (p *commandParser) setError(err error) { p.err = cmp.Or(p.err, err) }

func (p *commandParser) checkSyntax(isValid bool) {
	if !isValid {
		p.setError(sqlerror.Newf(pgerrcode.SyntaxError, "syntax error in the replication command at %s", cmp.Or(p.peekToken(), "its end")))
	}
}

func (p *commandParser) requireLogical() {
	if p.checkSyntax(len(p.tokens) > 0); !p.skipToken("LOGICAL") {
		p.setError(errPhysicalReplication)
	}
}

func (p *commandParser) peekToken() string {
	if len(p.tokens) == 0 {
		return ""
	}
	return p.tokens[0]
}

// skipToken reports whether the next token is expected, and then consumes it.
func (p *commandParser) skipToken(expected string) bool {
	isMatch := len(p.tokens) > 0 && strings.EqualFold(p.tokens[0], expected)
	if isMatch {
		p.tokens = p.tokens[1:]
	}
	return isMatch
}

// readQuoted consumes the next token if it is in quotes.
func (p *commandParser) readQuoted(quote string) (text string, isQuoted bool) {
	token := p.peekToken()
	if len(token) < 2 || token[:1] != quote {
		return "", false
	}
	return strings.ReplaceAll(token[1:len(token)-1], quote+quote, quote), p.skipToken(token)
}

func (p *commandParser) readName() string {
	if name, isQuoted := p.readQuoted(`"`); isQuoted {
		return name
	}
	token := p.peekToken()
	p.checkSyntax(!strings.ContainsAny(token, `"'(),;`) && p.skipToken(token))
	return strings.ToLower(token)
}

// readOptions reads a list in parentheses, if there is one. Without knownNames it accepts any name.
func (p *commandParser) readOptions(knownNames ...string) map[string]string {
	options := map[string]string{}
	if !p.skipToken("(") {
		return options
	}
	for hasMore := true; hasMore; hasMore = p.skipToken(",") {
		name := p.readName()
		if _, isRepeated := options[name]; isRepeated || knownNames != nil && !slices.Contains(knownNames, name) {
			p.setError(sqlerror.Newf(pgerrcode.SyntaxError, `unrecognized or repeated option "%s"`, name))
		}
		value, isQuoted := p.readQuoted("'")
		if !isQuoted && p.peekToken() != "," && p.peekToken() != ")" {
			value = p.readName()
		}
		options[name] = value
	}
	p.checkSyntax(p.skipToken(")"))
	return options
}
