package dispatch

import (
	"cmp"
	"slices"
	"time"
)

// Each stall delays the requests of one hedge delay, so frequent ones make a store slow although its mean latency, which
// omits them, is low (journal/decisions/intermittent-slowness.md).
const (
	// stallDecay is applied at each review, for a time constant of 15 s.
	stallDecay = 1 - float64(reviewInterval)/float64(15*time.Second)
	// A store is slow with minStallCount more than stallRateFactor times the stalls that the usual rate gives it.
	minStallCount   = 5
	stallRateFactor = 3
	// usualBurstShare of all bursts come from stores with at most the usual rate. It is small, since the substitutes of
	// a store get reads only during its stalls.
	usualBurstShare = 0.15
)

// stallRate holds the decaying counts of one store.
type stallRate struct{ stallCount, burstCount float64 }

func (r *stallRate) endReview(burstCount int) {
	r.stallCount *= stallDecay
	r.burstCount = r.burstCount*stallDecay + float64(burstCount)
}

// estimate returns the stalls per burst. It adds one, so that a store with few reads does not pass for one without stalls.
func (r stallRate) estimate() float64 { return (r.stallCount + 1) / (r.burstCount + 1) }

func (r stallRate) isFarAbove(usualRate float64) bool {
	return r.stallCount > minStallCount+stallRateFactor*usualRate*r.burstCount
}

// findUsualStallRate reorders rates.
func findUsualStallRate(rates []stallRate) (usualRate float64) {
	slices.SortFunc(rates, func(a, b stallRate) int { return cmp.Compare(a.estimate(), b.estimate()) })
	remainingCount := 0.0
	for _, rate := range rates {
		remainingCount += usualBurstShare * rate.burstCount
	}
	for i := 0; i < len(rates) && remainingCount >= 0; i++ {
		usualRate, remainingCount = rates[i].estimate(), remainingCount-rates[i].burstCount
	}
	return usualRate
}
