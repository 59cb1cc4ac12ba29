package chaos

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"ordex.invalid/ordex.git/internal/testing/chaos/history"
)

// Result is the verdict on one run.
type Result struct {
	Seed      uint64 `json:"seed"`
	Directory string `json:"directory"`
	// StartTime is the zero of the times in the history.
	StartTime       time.Time `json:"start_time"`
	LoadSeconds     float64   `json:"load_seconds"`
	RecoverySeconds float64   `json:"recovery_seconds"`
	// OutageSeconds is the longest time without a successful write while only OutageFault was injected.
	OutageSeconds float64 `json:"outage_seconds"`
	OutageFault   string  `json:"outage_fault"`
	// ReadOutageSeconds is the same for reads.
	ReadOutageSeconds float64 `json:"read_outage_seconds"`
	// ReformationFault is empty unless the last step of the run has re-formed its group.
	ReformationFault string              `json:"reformation_fault"`
	Violations       []history.Violation `json:"violations"`
	Totals
}

// Totals shows how much one or more runs exercised.
type Totals struct {
	// Actions counts requests and faults by name and outcome.
	Actions map[string]map[history.Outcome]int64 `json:"actions"`
	// SQLStates counts the errors from servers.
	SQLStates map[string]int64 `json:"sqlstates"`
	RowCount  int64            `json:"row_count"`
	MoveCount uint64           `json:"move_count"`
	// PlanChangeCount misses the changes on gateways that were restarted afterwards.
	PlanChangeCount uint64 `json:"plan_change_count"`
}

func (t *Totals) addAction(name string, outcome history.Outcome, count int64) {
	if t.Actions == nil {
		t.Actions, t.SQLStates = map[string]map[history.Outcome]int64{}, map[string]int64{}
	}
	if t.Actions[name] == nil {
		t.Actions[name] = map[history.Outcome]int64{}
	}
	t.Actions[name][outcome] += count
}

func (t *Totals) add(other Totals) {
	for name, counts := range other.Actions {
		for outcome, count := range counts {
			t.addAction(name, outcome, count)
		}
	}
	for code, count := range other.SQLStates {
		t.SQLStates[code] += count
	}
	t.RowCount += other.RowCount
	t.MoveCount += other.MoveCount
	t.PlanChangeCount += other.PlanChangeCount
}

// WriteReport prints the totals as text.
func (t *Totals) WriteReport(output io.Writer) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "request or fault\tsucceeded\tfailed\tunknown\t")
	for _, name := range slices.Sorted(maps.Keys(t.Actions)) {
		counts := t.Actions[name]
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t\n", name, counts[history.Succeeded], counts[history.Failed], counts[history.Unknown])
	}
	_ = table.Flush()
	fmt.Fprintf(output, "%d rows checked, %d range moves, %d changes of plan; errors by SQLSTATE: %v\n", t.RowCount, t.MoveCount, t.PlanChangeCount, t.SQLStates)
}

func (r *Result) summarize(events []*history.Event) {
	r.Violations = history.Check(events)
	for _, event := range events {
		r.addAction(event.Action, event.Outcome, 1)
		r.RowCount += event.RowCount
		if event.SQLState != "" {
			r.SQLStates[event.SQLState]++
		}
	}
}

// HasViolation reports whether the run broke a promise.
func (r *Result) HasViolation(promise history.Promise) bool {
	return slices.ContainsFunc(r.Violations, func(violation history.Violation) bool { return violation.Promise == promise })
}

// String gives the verdict, with the first violations of each promise.
func (r *Result) String() string {
	var text strings.Builder
	verdict := "ok"
	if len(r.Violations) > 0 {
		verdict = fmt.Sprintf("%d VIOLATIONS, see %s (time 0 is %s)", len(r.Violations), r.Directory, r.StartTime.Format("15:04:05.000"))
	}
	if r.ReformationFault != "" {
		verdict = r.ReformationFault + ": " + verdict
	}
	if r.OutageFault != "" {
		verdict = fmt.Sprintf("%s alone cost %.2f s, and reads %.2f s: %s", r.OutageFault, r.OutageSeconds, r.ReadOutageSeconds, verdict)
	}
	transactionCount := r.Actions[advanceAction.name][history.Succeeded] + r.Actions[advanceLockedAction.name][history.Succeeded]
	fmt.Fprintf(&text, "seed %d: %.0f s of load, %d pages, %d transactions, recovered in %.1f s: %s", r.Seed, r.LoadSeconds,
		r.Actions[pageAction.name][history.Succeeded], transactionCount, r.RecoverySeconds, verdict)
	shownCounts := map[history.Promise]int{}
	for _, violation := range slices.SortedStableFunc(slices.Values(r.Violations), func(a, b history.Violation) int { return cmp.Compare(a.Promise, b.Promise) }) {
		shownCounts[violation.Promise]++
		if shownCounts[violation.Promise] <= 3 {
			fmt.Fprintf(&text, "\n  %s", violation.Error())
		}
	}
	return text.String()
}
