package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Release 0.4 lets an ordinary role store the setting for itself.
func TestUnauthorizedReplicaDefaultHasNoEffect(t *testing.T) {
	const body = `{"kind":"role","name":"loader","role":{"settings":{"session_replication_role":"replica","jit":"on"}}}`
	object, err := decodeObject(1, 1, append([]byte{objectFormatVersion}, body...))
	require.NoError(t, err)
	require.Equal(t, map[string]string{"jit": "on"}, object.Role.GetEffectiveSettings())
	object.Role.IsSuperuser = true
	require.Len(t, object.Role.GetEffectiveSettings(), 2)
}
