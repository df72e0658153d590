package backup

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/metadata"
)

// Release 0.3.0 could store a value that fails to decode.
func TestDamagedValueSurvivesRecoveryAndFailsTheExportWithItsKey(t *testing.T) {
	state, err := metadata.NewState("old", []metadata.Member{{Name: "b1", Group: "b"}}, []metadata.Table{{Name: "t"}}, nil)
	require.NoError(t, err)
	state.History = metadata.History{{Epoch: 1, FirstIndex: 1}}
	damaged := &logentry.Entry{Kind: logentry.KindWrite, Writes: []logentry.Write{
		{Table: 1, Key: []byte("k"), Value: []byte("\xff\x28\xb5\x2f\xfd\x20\x05damaged")},
	}}
	frame := logentry.EncodeFrame(logentry.Header{Epoch: 1, FirstIndex: 1}, []*logentry.Entry{damaged},
		logentry.CompressionNone)
	recovery, err := OpenRecovery([]string{writeSurvivor(t, state, "b1", appendFrames(frame))})
	require.NoError(t, err)
	target := &Target{Members: state.Members, Name: "b1", Directory: t.TempDir()}
	require.NoError(t, errors.Join(recovery.CreateCluster(t.Context(), target), recovery.Close()))

	created := &survivor{}
	require.NoError(t, created.openFiles(target.Directory))
	err = new(input).visitTables(t.Context(), created.store, &Result{State: created.State}, nil,
		func(string, []byte, storedvalue.Value) error { return nil })
	require.NoError(t, created.closeFiles())
	require.ErrorContains(t, err, `decode key "k" of table "t"`)
}
