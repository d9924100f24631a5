package home

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync"
	"time"
)

// certificateReloadInterval is the least time between two reads of the certificate's files.
const certificateReloadInterval = time.Second

// certificateFiles serves the last valid certificate that its files have had.
type certificateFiles struct {
	certificatePath, keyPath string
	logger                   *slog.Logger

	mutex      sync.Mutex
	current    *tls.Certificate
	loadedAt   time.Time
	hasFailure bool
}

// LoadAPITLS returns the API server's TLS configuration, or nil if it serves plain HTTP.
// Its GetCertificate follows a renewal of the files.
func (h *Home) LoadAPITLS(logger *slog.Logger) (*tls.Config, error) {
	if h.Config.TLSKeyFile == "" {
		return nil, nil
	}
	return LoadServerTLS(h.ResolvePath(h.Config.TLSCertificateFile), h.ResolvePath(h.Config.TLSKeyFile), logger)
}

// LoadServerTLS is LoadAPITLS for the PEM files at certificatePath and keyPath.
func LoadServerTLS(certificatePath, keyPath string, logger *slog.Logger) (*tls.Config, error) {
	files := &certificateFiles{certificatePath: certificatePath, keyPath: keyPath, logger: logger}
	if err := files.loadCertificate(); err != nil {
		return nil, err
	}
	return &tls.Config{GetCertificate: files.getCertificate, MinVersion: tls.VersionTLS12}, nil
}

func (f *certificateFiles) loadCertificate() error {
	f.loadedAt = time.Now()
	if err := checkPrivate(f.keyPath); err != nil {
		return err
	}
	certificate, err := tls.LoadX509KeyPair(f.certificatePath, f.keyPath)
	if err != nil {
		return fmt.Errorf("load the TLS certificate %s and its key %s: %w", f.certificatePath, f.keyPath, err)
	}
	f.current = &certificate
	return nil
}

// getCertificate never fails, because a renewal replaces the two files one after the other.
func (f *certificateFiles) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if time.Since(f.loadedAt) >= certificateReloadInterval {
		err := f.loadCertificate()
		if err != nil && !f.hasFailure {
			f.logger.Warn("cannot reload the API certificate, so the previous one stays in use", "error", err)
		}
		f.hasFailure = err != nil
	}
	return f.current, nil
}
