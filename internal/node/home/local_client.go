package home

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net"
)

// BuildLocalAPIURL returns the URL at which a client on the node's machine reaches its API.
func (c *Config) BuildLocalAPIURL() string {
	host, port, _ := net.SplitHostPort(c.APIListen) // Validate has checked the address.
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host = "127.0.0.1"
	}
	if c.TLSCertificateFile == "" {
		return "http://" + net.JoinHostPort(host, port)
	}
	return "https://" + net.JoinHostPort(host, port)
}

// LoadLocalClientTLS returns a client configuration that trusts the home's API certificate itself. That certificate may be
// from an authority that the home lacks, and need not name the host of BuildLocalAPIURL.
func (h *Home) LoadLocalClientTLS() (*tls.Config, error) {
	certificate, err := ParseFile(h.ResolvePath(h.Config.TLSCertificateFile), parseFirstCertificate)
	if err != nil {
		return nil, err
	}
	config := &tls.Config{RootCAs: x509.NewCertPool(), MinVersion: tls.VersionTLS12}
	config.RootCAs.AddCert(certificate)
	if len(certificate.DNSNames) > 0 {
		config.ServerName = certificate.DNSNames[0]
	} else if len(certificate.IPAddresses) > 0 {
		config.ServerName = certificate.IPAddresses[0].String()
	}
	return config, nil
}

func parseFirstCertificate(data []byte) (*x509.Certificate, error) {
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == "CERTIFICATE" {
			return x509.ParseCertificate(block.Bytes)
		}
	}
	return nil, errors.New("file has no PEM certificate")
}
