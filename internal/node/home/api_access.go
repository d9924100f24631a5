package home

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"
)

// The file names that SecureAPI uses.
const (
	TokenFile          = "api.token"
	TLSCertificateFile = "api.crt"
	TLSKeyFile         = "api.key"
	// AuthorityFile is the certificate that clients pass as --ca.
	AuthorityFile = "ca.crt"
)

const (
	minTokenBytes = 16
	// certificateLifetime is the longest that Apple's verifiers accept.
	certificateLifetime = 825 * 24 * time.Hour
	// certificateBackdating tolerates clients whose clocks are behind.
	certificateBackdating = 24 * time.Hour
)

// Authority issues API certificates. Its key is never stored, so nobody can
// issue another certificate that its clients would trust.
type Authority struct {
	certificate *x509.Certificate
	key         *ecdsa.PrivateKey
}

// NewAuthority returns a new self-signed certificate authority.
func NewAuthority() (*Authority, error) {
	certificate, key, err := issueCertificate(nil, &x509.Certificate{
		Subject: pkix.Name{CommonName: "Marrow API authority"},
		IsCA:    true, BasicConstraintsValid: true, MaxPathLenZero: true,
		KeyUsage: x509.KeyUsageCertSign,
	})
	return &Authority{certificate: certificate, key: key}, err
}

// EncodeCertificate returns the authority's certificate as PEM.
func (a *Authority) EncodeCertificate() []byte { return encodePEM("CERTIFICATE", a.certificate.Raw) }

// NewToken returns a random bearer token.
func NewToken() string { return rand.Text() }

// UseSecureAPI names the files that SecureAPI creates.
func (c *Config) UseSecureAPI() {
	c.APITokenFile, c.TLSCertificateFile, c.TLSKeyFile = TokenFile, TLSCertificateFile, TLSKeyFile
}

// SecureAPI creates the token file, and a certificate for hosts and loopback,
// at the configured paths.
func (h *Home) SecureAPI(authority *Authority, token string, hosts ...string) error {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: "Marrow API"},
		DNSNames:    []string{"localhost"},
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1), net.IPv6loopback},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	certificate, key, err := issueCertificate(authority, template)
	if err != nil {
		return err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return errors.Join(
		h.WriteAPIToken(token),
		WritePrivateFile(h.ResolvePath(h.Config.TLSKeyFile), encodePEM("PRIVATE KEY", encodedKey)),
		WritePrivateFile(h.ResolvePath(h.Config.TLSCertificateFile), encodePEM("CERTIFICATE", certificate.Raw)),
	)
}

// WriteAPIToken creates the configured token file.
func (h *Home) WriteAPIToken(token string) error {
	return WritePrivateFile(h.ResolvePath(h.Config.APITokenFile), []byte(token+"\n"))
}

// ReadAPIToken returns the configured bearer token, or "" if there is none.
func (h *Home) ReadAPIToken() (string, error) {
	if h.Config.APITokenFile == "" {
		return "", nil
	}
	return ReadToken(h.ResolvePath(h.Config.APITokenFile))
}

// ReadToken reads a token file.
func ReadToken(path string) (string, error) {
	if err := checkPrivate(path); err != nil {
		return "", err
	}
	return ParseFile(path, func(data []byte) (string, error) {
		token := strings.TrimSpace(string(data))
		if len(token) < minTokenBytes {
			return "", fmt.Errorf("token has %d bytes, the minimum is %d", len(token), minTokenBytes)
		}
		return token, nil
	})
}

// issueCertificate signs template for a new P-256 key, which browsers accept,
// unlike Ed25519. A nil issuer makes the certificate self-signed.
func issueCertificate(issuer *Authority, template *x509.Certificate) (*x509.Certificate, *ecdsa.PrivateKey, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	template.NotBefore = time.Now().Add(-certificateBackdating)
	template.NotAfter = template.NotBefore.Add(certificateLifetime)
	if issuer == nil {
		issuer = &Authority{certificate: template, key: key}
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer.certificate, key.Public(), issuer.key)
	if err != nil {
		return nil, nil, err
	}
	certificate, err := x509.ParseCertificate(encoded)
	return certificate, key, err
}

func encodePEM(blockType string, data []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: data})
}

// ReadAuthorities reads the PEM certificates that a client trusts.
func ReadAuthorities(path string) (*x509.CertPool, error) {
	return ParseFile(path, func(data []byte) (*x509.CertPool, error) {
		pool := x509.NewCertPool()
		if !pool.AppendCertsFromPEM(data) {
			return nil, errors.New("file has no PEM certificate")
		}
		return pool, nil
	})
}
