package home

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
)

// WritePrivateFile durably creates path with mode 0600. It fails if path exists,
// because a secret that is overwritten cannot be recovered.
func WritePrivateFile(path string, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	if runtime.GOOS == "windows" {
		return nil // Windows cannot sync a directory.
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// mountedSecretMode is how containers and service managers give a service a secret that root owns.
const mountedSecretMode = 0o440

// groupVolumeMode is the mode that Kubernetes gives a file of mode 0600 at each start of a pod
// with fsGroup. It also sets the directories' setgid bit.
const groupVolumeMode = 0o660

// checkPrivate refuses a secret file that other users can access, unless it has mountedSecretMode.
// It first resets a file with groupVolumeMode in such a directory to mode 0600.
func checkPrivate(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if info.Mode().Perm() == groupVolumeMode {
		directory, err := os.Stat(filepath.Dir(path))
		if err == nil && directory.Mode()&os.ModeSetgid != 0 && os.Chmod(path, 0o600) == nil {
			return nil
		}
	}
	if mode := info.Mode().Perm(); mode&0o077 != 0 && mode != mountedSecretMode && runtime.GOOS != "windows" {
		return fmt.Errorf("%s has mode %04o, which lets other users access it: run chmod 600 on it, or mount it with mode 0440", path, mode)
	}
	return nil
}
