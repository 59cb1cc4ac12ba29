package exec

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"ordex.invalid/ordex.git/internal/gateway/plan"
)

// Explanation is the output of EXPLAIN. Its JSON form is that of EXPLAIN (FORMAT JSON).
type Explanation struct {
	// Operation is set by the caller for a statement that writes.
	Operation string `json:"Operation,omitempty"`
	// Steps is in the order in which rows pass through them.
	Steps []ExplainedStep `json:"Steps"`
	*ExecutionSummary
}

// ExecutionSummary has the figures of a whole execution.
type ExecutionSummary struct {
	KeyCount       int `json:"Keys Read"`
	RoundTripCount int `json:"Round Trips"`
	// PlanChangeCount is the number of input rows for which a branch other than the first has won.
	PlanChangeCount int `json:"Plan Changes"`
	PeakBytes       int `json:"Peak Memory Bytes"`
	BudgetBytes     int `json:"Memory Budget Bytes"`
	TempFileBytes   int `json:"Temporary File Bytes"`
	WorkerCount     int `json:"Workers"`
	// Milliseconds is set by the caller.
	Milliseconds float64 `json:"Execution Time"`
}

// AddExecution adds the figures of another query of the same statement.
func (s *ExecutionSummary) AddExecution(other *ExecutionSummary) {
	s.KeyCount += other.KeyCount
	s.RoundTripCount += other.RoundTripCount
	s.PlanChangeCount += other.PlanChangeCount
	s.TempFileBytes += other.TempFileBytes
	s.PeakBytes = max(s.PeakBytes, other.PeakBytes)
}

// ExplainedStep is one step, or one branch of an Alternatives step.
type ExplainedStep struct {
	Title         string   `json:"Step"`
	Details       []string `json:"Details,omitempty"`
	EstimatedRows *float64 `json:"Plan Rows,omitempty"`
	// ActualRows and the figures after it are set only for an executed query.
	ActualRows  *int            `json:"Actual Rows,omitempty"`
	ChosenCount *int            `json:"Times Chosen,omitempty"`
	PeakBytes   *int            `json:"Peak Memory Bytes,omitempty"`
	Reads       *ExplainedReads `json:"Reads,omitempty"`
	Steps       []ExplainedStep `json:"Steps,omitempty"`
}

// ExplainedReads sums the batches of a lookup, except that StoreCount is the most of any one batch.
type ExplainedReads struct {
	KeyCount      int `json:"Keys"`
	BatchCount    int `json:"Batches"`
	RequestCount  int `json:"Requests"`
	StoreCount    int `json:"Stores"`
	HedgeCount    int `json:"Hedges"`
	RetryCount    int `json:"Retries"`
	CacheHitCount int `json:"Cache Hits"`
	// WaitMilliseconds is the time for which the query was blocked on this lookup's head.
	WaitMilliseconds float64 `json:"Head Wait Time"`
}

// Explain returns the lines of the plan, without estimates.
func (p *Program) Explain() []string { return p.GetExplanation(false).FormatLines() }

// GetExplanation describes the plan.
func (p *Program) GetExplanation(hasEstimates bool) Explanation {
	e := explainer{plan: p.plan, hasEstimates: hasEstimates}
	return Explanation{Steps: e.explainStages(p.stages)}
}

// GetExplanation describes the plan and what each step did. It needs Options.Analyze, and follows Close.
func (q *Query) GetExplanation(hasEstimates bool) Explanation {
	e := explainer{plan: q.program.plan, hasEstimates: hasEstimates, profiles: q.profiles}
	return Explanation{Steps: e.explainStages(q.program.stages), ExecutionSummary: &ExecutionSummary{
		KeyCount: q.keyCount, RoundTripCount: q.roundTripCount, PlanChangeCount: q.planChangeCount,
		PeakBytes: q.budget.peakBytes, BudgetBytes: q.budget.limitBytes, TempFileBytes: q.tempFileBytes, WorkerCount: q.workerCount,
	}}
}

type explainer struct {
	plan         *plan.Plan
	hasEstimates bool
	profiles     map[*stage]*stageProfile
	// explainedSources lists the shared queries whose steps are printed, under their first scan.
	explainedSources []*plan.SharedQuery
}

func (e *explainer) explainStages(stages []*stage) []ExplainedStep {
	steps := []ExplainedStep{}
	for _, s := range stages {
		steps = append(steps, ExplainedStep{})
		step := &steps[len(steps)-1]
		step.Title, step.Details = e.describeStep(s.step)
		if s.prefetchSource != nil {
			step.Details = append(step.Details, "Starts With: "+s.prefetchSource.step.(*plan.Lookup).IndexName)
		}
		if rowCount, isEstimated := e.plan.Estimates[s.step]; isEstimated && e.hasEstimates {
			step.EstimatedRows = new(math.Ceil(min(rowCount, math.MaxInt64)))
		}
		if profile := e.profiles[s]; profile != nil {
			profile.describe(s, step)
		}
		step.Steps = append(e.explainStages(s.children), e.explainBranches(s)...)
		if scan, ok := s.step.(*plan.SharedScan); ok && !slices.Contains(e.explainedSources, scan.Source) {
			e.explainedSources = append(e.explainedSources, scan.Source)
			step.Steps = e.explainStages(s.sharedStages)
		}
	}
	return steps
}

func (e *explainer) explainBranches(s *stage) (branches []ExplainedStep) {
	for i, stages := range s.branches {
		branch := ExplainedStep{Title: fmt.Sprint("Plan ", i+1), Steps: e.explainStages(stages)}
		if _, isUnion := s.step.(*plan.MergeUnion); isUnion {
			branch.Title = fmt.Sprint("Branch ", i+1)
		} else if profile := e.profiles[s]; profile != nil {
			branch.ChosenCount = new(profile.winCounts[i])
		}
		branches = append(branches, branch)
	}
	return branches
}

// FormatLines returns the text form.
func (e Explanation) FormatLines() (lines []string) {
	if e.Operation != "" {
		lines = append(lines, e.Operation)
	}
	lines = appendStepLines(lines, e.Steps, "")
	if e.ExecutionSummary == nil {
		return lines
	}
	lines = append(lines, fmt.Sprint("Round Trips: ", e.RoundTripCount))
	if e.PlanChangeCount > 0 {
		lines = append(lines, fmt.Sprint("Plan Changes: ", e.PlanChangeCount))
	}
	if e.WorkerCount > 0 {
		lines = append(lines, fmt.Sprint("Workers: ", e.WorkerCount))
	}
	if e.TempFileBytes > 0 {
		lines = append(lines, "Temporary File: "+formatBytes(e.TempFileBytes))
	}
	return append(lines, fmt.Sprintf("Peak Memory: %s of %s", formatBytes(e.PeakBytes), formatBytes(e.BudgetBytes)),
		fmt.Sprintf("Execution Time: %.3f ms", e.Milliseconds))
}

func appendStepLines(lines []string, steps []ExplainedStep, indent string) []string {
	for _, step := range steps {
		lines = append(lines, indent+step.Title+step.formatFigures())
		for _, detail := range step.Details {
			lines = append(lines, indent+"  "+detail)
		}
		if r := step.Reads; r != nil {
			lines = append(lines, fmt.Sprintf("%s  Reads: keys=%d batches=%d requests=%d stores=%d hedges=%d retries=%d cache_hits=%d head_wait=%.3fms",
				indent, r.KeyCount, r.BatchCount, r.RequestCount, r.StoreCount, r.HedgeCount, r.RetryCount, r.CacheHitCount, r.WaitMilliseconds))
		}
		lines = appendStepLines(lines, step.Steps, indent+"  | ")
	}
	return lines
}

func (s *ExplainedStep) formatFigures() string {
	var figures []string
	if s.ActualRows != nil {
		figures = append(figures, fmt.Sprint("rows=", *s.ActualRows))
	}
	if s.ChosenCount != nil {
		figures = append(figures, fmt.Sprint("chosen=", *s.ChosenCount))
	}
	if s.PeakBytes != nil {
		figures = append(figures, "peak_memory="+formatBytes(*s.PeakBytes))
	}
	if s.EstimatedRows != nil {
		figures = append(figures, fmt.Sprintf("estimate=%.0f", *s.EstimatedRows))
	}
	if len(figures) == 0 {
		return ""
	}
	return " (" + strings.Join(figures, " ") + ")"
}
