package types_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"ordex.invalid/ordex.git/internal/data/types"
)

func TestEnumKeysKeepTheOrderOfLabels(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var enum types.Enum
		for range rapid.IntRange(1, 8).Draw(t, "run count") {
			index, step := rapid.IntRange(0, len(enum.Members)).Draw(t, "index"), rapid.IntRange(0, 1).Draw(t, "step")
			for range rapid.SampledFrom([]int{1, 2, 100}).Draw(t, "run length") {
				enum.InsertLabel(index, strconv.Itoa(len(enum.Members)))
				index += step
			}
		}
		enumType := types.NewEnumType(enum)
		for index, member := range enum.Members {
			value, err := types.ParseText(enumType, member.Label, nil)
			require.NoError(t, err)
			require.Equal(t, member.Label, types.FormatText(enumType, value))
			if index > 0 {
				require.Less(t, enum.Members[index-1].Key, member.Key)
			}
		}
		decoded, err := enumType.Array().Encode().Decode()
		require.NoError(t, err)
		require.True(t, decoded == enumType.Array(), "equal definitions must give equal types")
	})
}
