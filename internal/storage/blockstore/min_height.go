package blockstore

import (
	"errors"
	"os"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/storage/recordlog"
)

// minHeight is the lowest tip height that CheckTip accepts after the loss of a checkpoint.
type minHeight uint64

func (h *minHeight) Code(c *codec.Coder) { c.Uint64((*uint64)(h)) }

// readMinHeight returns 0 if the file is absent, and an error that matches ErrDamaged if it is damaged.
func (s *Store) readMinHeight() (uint64, error) {
	var stored minHeight
	err := s.readRecordFile(minHeightName, minHeightFormat, &stored)
	if errors.Is(err, os.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return uint64(stored), nil
}

// readRecordFile decodes the file with name in blocksDirectory into value.
func (s *Store) readRecordFile(name string, format recordlog.Format, value codec.Value) error {
	payload, err := recordlog.ReadFile(s.fs, s.joinPath(blocksDirectory, name), format)
	if err != nil {
		return err
	}
	return decodeStored(payload, value)
}

// checkFormerCheckpoint returns the error of reading the former checkpoint, or nil if it is absent.
func (s *Store) checkFormerCheckpoint() error {
	if err := s.readRecordFile(formerCheckpointName, checkpointFormat, new(checkpoint)); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// recordUnknownHeight calls recordLostCheckpoint if the checkpoint, or a file that records lost blocks, is damaged.
func (s *Store) recordUnknownHeight() error {
	_, err := s.readMinHeight()
	if err == nil {
		err = s.checkFormerCheckpoint()
	}
	// A new store has neither a checkpoint nor a journal.
	if errors.Is(err, ErrDamaged) || (err == nil && s.hadNoCheckpoint && len(s.replayedJournals) > 0) {
		return s.recordLostCheckpoint()
	}
	return err
}

// recordLostCheckpoint makes CheckTip fail until a block above the recovered tip is final.
// It must precede the write of a new checkpoint, which removes the only other sign of the loss.
func (s *Store) recordLostCheckpoint() error {
	previous, err := s.readMinHeight()
	if err != nil && !errors.Is(err, ErrDamaged) {
		return err
	}
	height := minHeight(max(previous, s.Tip().Header.Height+1, s.recordedHeight))
	return recordlog.WriteFile(s.fs, s.joinPath(blocksDirectory, minHeightName), minHeightFormat, codec.Encode(&height))
}
