package workload

import (
	"fmt"
	"strconv"
	"strings"
)

// Shard names one of several drivers that work on a database at the same time. It is a flag
// value of the form INDEX/COUNT. The zero value is the only driver.
type Shard struct {
	Index, Count int
}

func (s Shard) normalize() Shard { return Shard{Index: s.Index, Count: max(s.Count, 1)} }

func (s Shard) contains(number int64) bool { return number%int64(s.Count) == int64(s.Index) }

// String implements pflag.Value.
func (s *Shard) String() string { return fmt.Sprintf("%d/%d", s.Index, max(s.Count, 1)) }

// Type implements pflag.Value.
func (s *Shard) Type() string { return "INDEX/COUNT" }

// Set implements pflag.Value.
func (s *Shard) Set(text string) error {
	indexText, countText, _ := strings.Cut(text, "/")
	index, indexErr := strconv.Atoi(indexText)
	count, countErr := strconv.Atoi(countText)
	if indexErr != nil || countErr != nil || index < 0 || index >= count {
		return fmt.Errorf("expected INDEX/COUNT with INDEX from 0 to COUNT-1, such as 0/4")
	}
	*s = Shard{Index: index, Count: count}
	return nil
}
