package home

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func getLeaf(t *testing.T, config *tls.Config) *x509.Certificate {
	t.Helper()
	certificate, err := config.GetCertificate(nil)
	if err != nil {
		t.Fatal(err)
	}
	return certificate.Leaf
}

func TestRenewedCertificateIsServedOnceBothFilesMatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, renewal := createTestHome(t), createTestHome(t)
		authority, err := NewAuthority()
		err = errors.Join(err, h.SecureAPI(authority, NewToken(), "old"), renewal.SecureAPI(authority, NewToken(), "new"))
		var log strings.Builder
		config, loadErr := h.LoadAPITLS(slog.New(slog.NewTextHandler(&log, nil)))
		if err := errors.Join(err, loadErr); err != nil {
			t.Fatal(err)
		}
		for _, step := range []struct{ file, expectedHost string }{{TLSCertificateFile, "old"}, {TLSKeyFile, "new"}} {
			if err := os.Rename(renewal.ResolvePath(step.file), h.ResolvePath(step.file)); err != nil {
				t.Fatal(err)
			}
			for range 2 {
				time.Sleep(certificateReloadInterval)
				if err := getLeaf(t, config).VerifyHostname(step.expectedHost); err != nil {
					t.Errorf("after the renewal of %s: %v", step.file, err)
				}
			}
		}
		if count := strings.Count(log.String(), "cannot reload"); count != 1 {
			t.Errorf("the log has %d warnings, expected 1", count)
		}
	})
}

func TestSecretOnAGroupVolumeBecomesPrivateAgain(t *testing.T) {
	for _, test := range []struct{ directoryMode, fileMode, expectedMode os.FileMode }{
		{os.ModeSetgid | 0o770, 0o660, 0o600}, {0o770, 0o660, 0o660}, {os.ModeSetgid | 0o770, 0o664, 0o664},
	} {
		path := filepath.Join(t.TempDir(), "secret")
		err := errors.Join(WritePrivateFile(path, nil), os.Chmod(path, test.fileMode), os.Chmod(filepath.Dir(path), test.directoryMode))
		checkErr := checkPrivate(path)
		info, statErr := os.Stat(path)
		if err := errors.Join(err, statErr); err != nil {
			t.Fatal(err)
		}
		if info.Mode().Perm() != test.expectedMode || (checkErr == nil) != (test.expectedMode == 0o600) {
			t.Errorf("%+v: mode is %v and the error %v", test, info.Mode(), checkErr)
		}
	}
}
