package objectstore_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/storage/objectstore"
	"github.com/tervola/quorate/internal/storage/objectstore/s3test"
)

func checkContract(t *testing.T, location string) {
	ctx := t.Context()
	store, err := objectstore.Open(location + "/set/monday")
	require.NoError(t, err)
	listNames := func(store *objectstore.Store, directory string) []string {
		names, err := store.ListNames(ctx, directory)
		require.NoError(t, err)
		return names
	}
	require.Empty(t, listNames(store, ""))
	_, err = store.ReadObject(ctx, "data/1")
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.ErrorContains(t, err, location+"/set/monday/data/1")

	var writers sync.WaitGroup
	var successCount, winner atomic.Int32
	for writer := range int32(8) {
		writers.Go(func() {
			if err := store.CreateObject(ctx, "data/1", []byte{byte(writer)}); err != nil {
				assert.ErrorIs(t, err, fs.ErrExist)
				return
			}
			successCount.Add(1)
			winner.Store(writer)
		})
	}
	writers.Wait()
	require.EqualValues(t, 1, successCount.Load())
	data, err := store.ReadObject(ctx, "data/1")
	require.NoError(t, err)
	require.Equal(t, []byte{byte(winner.Load())}, data)

	require.NoError(t, store.CreateObject(ctx, "a", []byte("a")))
	require.Equal(t, []string{"a", "data"}, listNames(store, ""))
	require.Equal(t, []string{"monday"}, listNames(store.Resolve(".."), ""))
	require.Equal(t, []string{"set"}, listNames(store.Resolve("../.."), ""))
	for range 2 {
		require.NoError(t, store.DeleteObject(ctx, "data/1"))
	}
	require.Empty(t, listNames(store, "data"))

	for _, name := range []string{"1", "2", "3", "4"} {
		require.NoError(t, store.CreateObject(ctx, "range/"+name, []byte(name)))
	}
	for name, expected := range map[string]bool{"range/1": true, "range/5": false, "ran": false} {
		isPresent, err := store.HasObject(ctx, name)
		require.NoError(t, err)
		require.Equal(t, expected, isPresent, name)
	}
	names, err := store.ListNamesBetween(ctx, "range", "1", "3")
	require.NoError(t, err)
	require.Equal(t, []string{"2", "3"}, names)
}

func TestDirectoryMeetsTheContract(t *testing.T) { checkContract(t, t.TempDir()) }

func TestS3MeetsTheContract(t *testing.T) {
	location := s3test.StartServer(t)
	checkContract(t, location)
	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	store, err := objectstore.Open(location)
	require.NoError(t, err)
	_, err = store.ListNames(t.Context(), "")
	require.ErrorContains(t, err, "signature")
}

func TestDeleteKeepsASymbolicLinkToTheDirectory(t *testing.T) {
	link := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(t.TempDir(), link))
	store, err := objectstore.Open(link)
	require.NoError(t, err)
	require.NoError(t, store.CreateObject(t.Context(), "kept", []byte("v")))
	require.NoError(t, store.DeleteObject(t.Context(), "other"))
	require.FileExists(t, filepath.Join(link, "kept"))
}

// Open sends no request, so these cases reach no server.
func TestOpenRefusesIncompleteLocations(t *testing.T) {
	for _, name := range []string{"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ACCESS_KEY_ID"} {
		t.Setenv(name, "")
	}
	for location, expected := range map[string]string{
		"": "is empty", "gs://bucket": `scheme "gs"`, "s3:/bucket": `scheme "s3"`, "s3://": "invalid S3 location",
		"s3://key:secret@bucket": "invalid S3 location", "s3://bucket?endpont=x": `option "endpont"`,
		"s3://bucket": "AWS_ENDPOINT_URL", "s3://bucket?endpoint=http://127.0.0.1:1": "AWS_ACCESS_KEY_ID",
	} {
		_, err := objectstore.Open(location)
		require.ErrorContains(t, err, expected, location)
	}
}
