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

// readMinHeight returns 0 if the file is absent or damaged.
func (s *Store) readMinHeight() (uint64, error) {
	var stored minHeight
	payload, err := recordlog.ReadFile(s.fs, s.joinPath(blocksDirectory, minHeightName), minHeightFormat)
	if err == nil {
		err = decodeStored(payload, &stored)
	}
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, ErrDamaged) {
		return 0, nil
	}
	return uint64(stored), err
}

// recordLostCheckpoint makes CheckTip fail until a block above the recovered tip is final.
// It must precede the write of a new checkpoint, which removes the only other sign of the loss.
func (s *Store) recordLostCheckpoint() error {
	previous, err := s.readMinHeight()
	if err != nil {
		return err
	}
	height := minHeight(max(previous, s.Tip().Header.Height+1, s.recordedHeight))
	return recordlog.WriteFile(s.fs, s.joinPath(blocksDirectory, minHeightName), minHeightFormat, codec.Encode(&height))
}
