package runner

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"

	"marlowe.example/marrow/internal/node"
	"marlowe.example/marrow/internal/testing/lab/record"
)

const (
	snapshotSubdirectory = "data-snapshot"
	corruptedByteCount   = 16
)

// changeDisk applies action to the disk of a node that is down or paused.
func (n *managedNode) changeDisk(action record.Action, random *rand.Rand) error {
	data, snapshot := n.home.DataDirectory(), n.home.ResolvePath(snapshotSubdirectory)
	switch action {
	case record.ActionReboot:
		return n.deleteDigest()
	case record.ActionSnapshot:
		return replaceDirectory(snapshot, data)
	case record.ActionRestore:
		return replaceDirectory(data, snapshot)
	case record.ActionErase:
		return os.RemoveAll(data)
	case record.ActionCorrupt:
		return ignoreMissing(corruptDirectory(data, random))
	default:
		return nil
	}
}

func (n *managedNode) deleteDigest() error { return os.RemoveAll(node.DigestPath(n.home)) }

func replaceDirectory(destination, source string) error {
	if err := os.RemoveAll(destination); err != nil {
		return err
	}
	if _, err := os.Stat(source); err != nil {
		return ignoreMissing(err)
	}
	return os.CopyFS(destination, os.DirFS(source))
}

// ignoreMissing accepts the absent data directory of a node that is still down after an erase.
func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// corruptDirectory damages a random half of the nonempty files, rounded up.
func corruptDirectory(directory string, random *rand.Rand) error {
	var paths []string
	sizes := map[string]int64{}
	err := filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() && info.Size() > 0 {
			paths, sizes[path] = append(paths, path), info.Size()
		}
		return err
	})
	for _, index := range random.Perm(len(paths))[:(len(paths)+1)/2] {
		err = errors.Join(err, corruptFile(paths[index], random.Int64N(sizes[paths[index]]), random))
	}
	return err
}

// corruptFile overwrites bytes at offset, or in one case of four truncates the file there.
func corruptFile(path string, offset int64, random *rand.Rand) error {
	if random.IntN(4) == 0 {
		return os.Truncate(path, offset)
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	noise := make([]byte, corruptedByteCount)
	for index := range noise {
		noise[index] = byte(random.Uint32())
	}
	_, err = file.WriteAt(noise, offset)
	return errors.Join(err, file.Close())
}
