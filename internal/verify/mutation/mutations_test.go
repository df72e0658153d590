package mutation

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestEveryMutationMatchesTheSource(t *testing.T) {
	t.Chdir("../../..")
	directory := t.TempDir()
	for _, m := range mutations {
		_, err := m.writeOverlay(directory)
		assert.NoError(t, err, m.name)
	}
}
