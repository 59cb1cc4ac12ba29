package shop

import (
	"math"
	"math/bits"
)

// mix is the SplitMix64 finalizer.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// reduce maps a hash to [0, count) without a division.
func reduce(hash, count uint64) uint64 {
	high, _ := bits.Mul64(hash, count)
	return high
}

// permutation is a pseudo-random bijection on [0, count): rounds of multiply and xorshift on the
// enclosing power of two, repeated until the value is in range (cycle walking).
type permutation struct {
	count, mask, key uint64
	shift            uint
}

const (
	permutationRoundCount = 3
	oddMultiplier         = 0x9e3779b97f4a7c15
	inverseMultiplier     = 0xf1de83e19937733d // oddMultiplier * inverseMultiplier == 1 modulo 2^64
)

func newPermutation(count, key uint64) permutation {
	width := uint(max(2, bits.Len64(count-1)))
	// With a shift of at least half the width, the xorshift is its own inverse.
	return permutation{count: count, mask: 1<<width - 1, key: mix(key), shift: (width + 1) / 2}
}

func (p *permutation) apply(x uint64) uint64 {
	for {
		for range permutationRoundCount {
			x = (x*oddMultiplier + p.key) & p.mask
			x ^= x >> (p.shift & 63)
		}
		if x < p.count {
			return x
		}
	}
}

func (p *permutation) invert(x uint64) uint64 {
	for {
		for range permutationRoundCount {
			x ^= x >> (p.shift & 63)
			x = (x - p.key) * inverseMultiplier & p.mask
		}
		if x < p.count {
			return x
		}
	}
}

// hotSetMicroseconds is how long the same IDs stay popular.
const hotSetMicroseconds = 30_000_000

type zipfExponent uint8

const (
	zipfExponent08 zipfExponent = iota // 0.8
	zipfExponent10                     // 1.0
)

// popularity draws IDs from a Zipf distribution by inverting the integral of x^-exponent over
// [0.5, count+0.5). Unlike rejection sampling, that is a pure function of one random number.
type popularity struct {
	exponent     zipfExponent
	start, width float64 // of the integral's range
	ranks        permutation
}

func newPopularity(count uint64, exponent zipfExponent, key uint64) popularity {
	integrate := math.Log2
	if exponent == zipfExponent08 {
		integrate = func(x float64) float64 { return math.Pow(x, 0.2) }
	}
	// Rounding to float32 hides last-bit differences between the math libraries of platforms.
	start, end := float64(float32(integrate(0.5))), float64(float32(integrate(float64(count)+0.5)))
	return popularity{exponent: exponent, start: start, width: end - start, ranks: newPermutation(count, key)}
}

func (p *popularity) draw(random uint64, time int64) int64 {
	// The conversion of the product prevents a fused multiply-add, which only some platforms have.
	x := p.start + float64(float64(random>>11)/(1<<53)*p.width)
	if p.exponent == zipfExponent08 {
		x = float64(x * x * x * x * x)
	} else {
		x = math.Exp2(x)
	}
	count := p.ranks.count
	rank := min(max(uint64(x+0.5), 1), count) - 1
	offset := reduce(mix(p.ranks.key+uint64(time/hotSetMicroseconds)), count)
	return int64(p.ranks.apply(addModulo(rank, offset, count))) + 1
}

// addModulo returns (a + b) mod modulus for a + b < 2*modulus.
func addModulo(a, b, modulus uint64) uint64 {
	if a+b >= modulus {
		return a + b - modulus
	}
	return a + b
}
