package session

import (
	"cmp"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/copyformat"
	"ordex.invalid/ordex.git/internal/gateway/sql/ddl"
	"ordex.invalid/ordex.git/internal/gateway/sql/jobs"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
	"ordex.invalid/ordex.git/internal/gateway/sql/sequence"
)

// importOptions are the options with which a COPY FROM sends its rows to an import, instead of inserting them.
type importOptions struct {
	jobID, shardIndex, partIndex, lineOffset int64
	// sampledRowCount is the number of rows from which a sample was drawn, or -1 for a part.
	sampledRowCount int64
	fileName        string
}

func isImportOption(option *pg.Node) bool {
	return strings.HasPrefix(option.GetDefElem().Defname, "import_")
}

func parseImportOptions(nodes []*pg.Node) (importOptions, error) {
	const maxNumberBits, maxFileNameBytes = 48, 1024
	options := importOptions{sampledRowCount: -1}
	numbers := map[string]*int64{
		"import_job": &options.jobID, "import_shard": &options.shardIndex, "import_part": &options.partIndex,
		"import_line_offset": &options.lineOffset, "import_sample_of": &options.sampledRowCount,
	}
	for _, node := range nodes {
		name, text := node.GetDefElem().Defname, ddl.FormatOptionValue(node.GetDefElem().Arg)
		number, err := strconv.ParseUint(text, 10, maxNumberBits)
		switch {
		case !isImportOption(node):
		case name == "import_file":
			options.fileName = strings.ToValidUTF8(text[max(len(text)-maxFileNameBytes, 0):], "")
		case numbers[name] == nil || err != nil:
			return options, sqlerror.Newf(pgerrcode.SyntaxError, "option %q with value %q not recognized", name, text)
		default:
			*numbers[name] = int64(number)
		}
	}
	return options, nil
}

// runImportCopy takes no snapshot, since a part may run for longer than a snapshot should be pinned.
func (p *portal) runImportCopy(node *pg.CopyStmt) error {
	ctx := p.getContext()
	options, err := parseImportOptions(node.Options)
	if err := cmp.Or(err, p.checkOutsideTransaction("COPY into an import"), p.transaction.CheckSuperuser(ctx, "import")); err != nil {
		return err
	}
	p.isFinal = true
	job, err := p.engine.jobs.OpenImport(ctx, uint64(options.jobID))
	if err != nil {
		return err
	}
	if job.Table == nil || job.Table.Name != node.Relation.Relname {
		return sqlerror.Newf(pgerrcode.ObjectNotInPrerequisiteState, `job %d is not an open import into table "%s"`, options.jobID, node.Relation.Relname)
	}
	if err := job.CheckSettings(p.settings.Current.Get); err != nil {
		return err
	}
	defer p.held.release(p.engine.pool)
	source, err := p.openImportSource(job.Table, node)
	if err != nil {
		return err
	}
	if options.sampledRowCount >= 0 {
		source.SetFilePosition("sample", 1)
		sample := &sampleSource{importSource: source, tableRowCount: uint64(options.sampledRowCount) * uint64(job.GetShardCount()), firstValues: map[int]int64{}}
		source.sequences = sample
		p.rowCount, err = job.AddSample(ctx, uint32(options.shardIndex), options.sampledRowCount, sample)
		return err
	}
	part := jobs.ImportPart{
		ShardIndex: uint32(options.shardIndex), PartIndex: uint32(options.partIndex),
		FileName: cmp.Or(options.fileName, "COPY "+job.Table.Name), LineOffset: options.lineOffset, IsRepeatable: !source.target.generatesValues(),
	}
	// A generated value counts too, since its sequence may be restarted before the rows are published.
	for position, column := range job.Table.Columns {
		if column.Type.IsInteger() && !column.Hidden {
			part.IntegerPositions = append(part.IntegerPositions, position)
		}
	}
	source.SetFilePosition(part.FileName, part.LineOffset)
	p.rowCount, err = job.AddPart(ctx, part, source)
	return err
}

// generatesValues reports whether a column that the input lacks has no constant value.
func (t *copyTarget) generatesValues() bool {
	return slices.ContainsFunc(t.defaults, func(column columnDefault) bool {
		_, isConstant := column.expression.(*expr.Constant)
		return !isConstant
	})
}

// importSource implements jobs.RowSource.
type importSource struct {
	*copyformat.Reader
	input       io.Reader
	portal      *portal
	target      *copyTarget
	sequences   planner.SequenceSource
	values, row []types.Datum
}

func (p *portal) openImportSource(table *catalog.Table, node *pg.CopyStmt) (*importSource, error) {
	target, err := newCopyTarget(table, node.Attlist)
	if err != nil {
		return nil, err
	}
	standard := &pg.CopyStmt{Relation: node.Relation, IsFrom: true, Options: slices.DeleteFunc(slices.Clone(node.Options), isImportOption)}
	config, format, err := newCopyConfig(standard, target.columns)
	if err == nil {
		err = p.held.memory.GrowTo(p.getContext(), p.engine.pool, copyInputBytes)
	}
	if err != nil {
		return nil, err
	}
	input, err := p.client.BeginCopyIn(format, len(target.columns))
	return &importSource{
		Reader: p.newCopyReader(input, config), input: input,
		portal: p, target: target, sequences: p.context.Session.(planner.SequenceSource),
		values: make([]types.Datum, len(target.columns)), row: make([]types.Datum, len(table.Columns)),
	}, err
}

func (s *importSource) ReadRow() ([]types.Datum, error) {
	if err := s.Reader.ReadRow(s.values); err != nil {
		return nil, err
	}
	if err := s.target.buildRow(&s.portal.context, s.sequences, s.values, s.row); err != nil {
		return nil, s.AddContext(err)
	}
	return s.row, s.portal.backend.GetCancellation()
}

// sampleSource skips bad rows, which their parts report with the right line, and uses up no identity values.
type sampleSource struct {
	*importSource
	tableRowCount uint64
	// firstValues maps the position of an identity column to its next value.
	firstValues map[int]int64
}

func (s *sampleSource) ReadRow() ([]types.Datum, error) {
	// Some errors repeat without consuming input.
	const maxConsecutiveErrorCount = 100
	for range maxConsecutiveErrorCount {
		if row, err := s.importSource.ReadRow(); err == nil || errors.Is(err, io.EOF) {
			return row, err
		} else if sqlerror.HasCode(err, pgerrcode.InsufficientResources) {
			// Each further attempt would wait for the memory that the sampler holds.
			break
		}
	}
	_, err := io.Copy(io.Discard, s.input)
	return nil, cmp.Or(err, s.portal.backend.GetCancellation(), io.EOF)
}

// GetNextValue returns any of the values that the import will probably take.
func (s *sampleSource) GetNextValue(table *catalog.Table, position int) (_ int64, err error) {
	sampled := table.Columns[position].Sequence
	if s.firstValues[position] == 0 {
		s.firstValues[position], err = sequence.GetFirstUnreservedValue(s.portal.getContext(), s.portal.engine.services.Client, sampled)
	}
	return sequence.Advance(s.firstValues[position], sampled.Increment, rand.Uint64N(s.tableRowCount+1)), err
}
