package kvstore

import (
	"context"
	"errors"
	"path"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tervola/quorate/internal/storage/valuelog"
)

const tableExtension, blobExtension = ".sst", ".blob"

// verifyFile checks every block checksum of a Pebble table, a blob file or a file of the value log, and ignores other files.
func verifyFile(fs vfs.FS, filePath string) error {
	switch path.Ext(filePath) {
	case tableExtension:
		return verifyFileWith(fs, filePath, verifyTable)
	case blobExtension:
		return verifyFileWith(fs, filePath, verifyBlobFile)
	case valuelog.Extension:
		return classifyError(valuelog.VerifyFile(fs, filePath))
	}
	return nil
}

func verifyFileWith(fs vfs.FS, filePath string, verify func(objstorage.Readable) error) error {
	file, err := fs.Open(filePath)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err == nil {
		err = verify(readable) // The readers hold nothing but the file.
	}
	return errors.Join(classifyError(err), file.Close())
}

func verifyTable(readable objstorage.Readable) error {
	var options Options
	options.setDefaults()
	settings := newPebbleOptions(options, modeReadOnly)
	settings.EnsureDefaults()
	reader, err := sstable.NewReader(context.Background(), readable, settings.MakeReaderOptions())
	if err != nil {
		return err
	}
	return reader.ValidateBlockChecksums()
}

func verifyBlobFooter(readable objstorage.Readable) error {
	_, err := blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	return err
}

func verifyBlobFile(readable objstorage.Readable) error {
	// Pebble exports no decoder for the index block. These constants are part of blob file format 1.
	const indexHeaderBytes, offsetsColumn = 4, 1
	ctx := context.Background()
	reader, err := blob.NewFileReader(ctx, readable, blob.FileReaderOptions{})
	if err != nil {
		return err
	}
	index, err := reader.ReadIndexBlock(ctx, block.NoReadEnv, nil)
	if err != nil {
		return err
	}
	defer index.Release()
	var decoder colblk.BlockDecoder
	decoder.Init(index.BlockData(), indexHeaderBytes)
	offsets := colblk.DecodeColumn(&decoder, offsetsColumn, decoder.Rows()+1, colblk.DataTypeUint,
		colblk.DecodeUnsafeUints)
	for i := range decoder.Rows() {
		handle := block.Handle{Offset: offsets.At(i), Length: offsets.At(i+1) - offsets.At(i) - block.TrailerLen}
		values, err := reader.ReadValueBlock(ctx, block.NoReadEnv, nil, handle)
		if err != nil {
			return err
		}
		values.Release()
	}
	return nil
}
