package trust

import (
	"reflect"

	"marlowe.example/marrow/internal/storage/checkpointfile"
	"marlowe.example/marrow/verify"
)

// copySuffix names the second copy of the checkpoint. The node reads it only if the first is damaged,
// so an operator who replaces or deletes the first need not know of it.
const copySuffix = ".copy"

func (k *CheckpointStore) locateCopy() checkpointfile.File {
	return checkpointfile.File{FS: k.file.FS, Path: k.file.Path + copySuffix}
}

// readDocument returns nil if there is no checkpoint. It fails if both copies are damaged, because a
// node without its checkpoint could sign below it.
func (k *CheckpointStore) readDocument() (*verify.Checkpoint, error) {
	document, err := k.file.Read(k.ctx.Genesis)
	copied, _ := k.locateCopy().Read(k.ctx.Genesis) // A damaged copy is nil, and is written again.
	if err != nil && copied != nil {
		k.ctx.Logger.Warn("the trusted checkpoint is unreadable, so the node uses its copy", "copy", k.locateCopy().Path, "error", err.Error())
		_ = k.file.Write(copied) // The directory may be read-only.
		return copied, nil
	}
	if document != nil && !reflect.DeepEqual(document, copied) {
		_ = k.locateCopy().Write(document) // The directory may be read-only.
	}
	return document, err
}

// writeDocument writes the copy first, so that it is never the older one.
func (k *CheckpointStore) writeDocument(document *verify.Checkpoint) error {
	if err := k.locateCopy().Write(document); err != nil {
		return err
	}
	return k.file.Write(document)
}
