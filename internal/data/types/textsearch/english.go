package textsearch

import (
	"slices"
	"strings"
	"sync/atomic"

	"github.com/blevesearch/snowballstem"
	"github.com/blevesearch/snowballstem/english"
	"github.com/cespare/xxhash/v2"
)

// englishStopWords is in ascending order.
var englishStopWords = strings.Fields(`
	a about above after again against all am an and any are as at be because been before being below between both but by can did
	do does doing don down during each few for from further had has have having he her here hers herself him himself his how i if
	in into is it its itself just me more most my myself no nor not now of off on once only or other our ours ourselves out over
	own s same she should so some such t than that the their theirs them themselves then there these they this those through to
	too under until up very was we were what when where which while who whom why will with you your yours yourself yourselves`)

type cachedStem struct{ word, stem string }

// stemCache has the last word with each hash, since stemming costs more than all other steps together.
var stemCache [1 << 15]atomic.Pointer[cachedStem]

// findEnglishStem returns "" for a stop word.
func findEnglishStem(word string) string {
	const maxCachedBytes = 32
	if len(word) > maxCachedBytes {
		return computeEnglishStem(word)
	}
	slot := &stemCache[xxhash.Sum64String(word)%uint64(len(stemCache))]
	cached := slot.Load()
	if cached == nil || cached.word != word {
		word = strings.Clone(word)
		cached = &cachedStem{word, computeEnglishStem(word)}
		slot.Store(cached)
	}
	return cached.stem
}

func computeEnglishStem(word string) string {
	const maxStemmedBytes = 1000
	if _, isStopWord := slices.BinarySearch(englishStopWords, word); isStopWord {
		return ""
	}
	if len(word) > maxStemmedBytes {
		return word
	}
	stemmer := snowballstem.NewEnv(word)
	english.Stem(stemmer)
	stem := stemmer.Current()
	// PostgreSQL 18 has one later rule of Snowball: "added", "egging" and "offing" keep their double consonant.
	if len(stem) == 2 && len(word) > 2 && word[2] == stem[1] && strings.Contains("aeo", stem[:1]) && strings.Contains("bdfgmnprt", stem[1:]) {
		return word[:3]
	}
	return stem
}
