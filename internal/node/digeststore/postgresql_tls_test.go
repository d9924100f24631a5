package digeststore

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/internal/node/digeststore/postgrestest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// writeCertificate returns the paths of a self-signed certificate for commonName and address, and of its key.
func writeCertificate(server *postgrestest.Server, commonName string, address net.IP) (path, keyPath string) {
	key := testnet.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: commonName}, IPAddresses: []net.IP{address}, IsCA: true, BasicConstraintsValid: true,
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(time.Hour),
	}
	writePEM := func(suffix, blockType string, content []byte) string {
		return server.WriteFile(commonName+suffix, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content}))
	}
	certificate := testnet.Must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	return writePEM(".crt", "CERTIFICATE", certificate),
		writePEM(".key", "PRIVATE KEY", testnet.Must(x509.MarshalPKCS8PrivateKey(key)))
}

func TestTLSAuthenticatesTheServerAndTheNode(t *testing.T) {
	t.Parallel()
	const user = "certified"
	server, loopback := postgrestest.StartServer(t), net.IPv4(127, 0, 0, 1)
	testnet.Must(0, server.Execute(fmt.Sprintf("CREATE USER %s SUPERUSER PASSWORD '%s'", user, postgrestest.Password)))
	server.WriteFile("data/pg_hba.conf", fmt.Appendf(nil,
		"hostssl all %s 127.0.0.1/32 scram-sha-256 clientcert=verify-full\nhost all %s 127.0.0.1/32 scram-sha-256\n",
		user, postgrestest.User))
	clientCertificate, clientKey := writeCertificate(server, user, loopback)
	restartServer := func(name string, address net.IP) (certificatePath string) {
		certificatePath, keyPath := writeCertificate(server, name, address)
		server.Crash()
		server.Start("ssl=on", "ssl_cert_file="+certificatePath, "ssl_key_file="+keyPath, "ssl_ca_file="+clientCertificate)
		return certificatePath
	}
	url := strings.Replace(server.URL, postgrestest.User, user, 1)
	clientParameters := "&sslcert=" + clientCertificate + "&sslkey=" + clientKey
	requireFailure := func(parameters, expectedText string) {
		t.Helper()
		store := connectStore(t, url+parameters, 0)
		store.backend.(*postgreSQLStore).hasFailed = true
		_, err := store.LoadHalt()
		requireError(t, err, expectedText)
	}

	const verifyFull = "?sslmode=verify-full&sslrootcert="
	root := restartServer("server", loopback)
	store := connectStore(t, url+verifyFull+root+clientParameters, 0)
	requireSwap(t, store, firstID, noDigest, types.Hash{1}, nil)
	requireDigest(t, store, firstID, types.Hash{1})
	requireFailure("?sslmode=disable", "refused the login")
	requireFailure(verifyFull+root, "refused the login")
	requireFailure(verifyFull+clientCertificate+clientParameters, "unknown authority")

	// The store reconnects to a server with a certificate for another host.
	otherRoot := restartServer("other-host", net.IPv4(127, 0, 0, 2))
	requireFailure(verifyFull+otherRoot+clientParameters, "not 127.0.0.1")
	requireError(t, store.SwapDigest(firstID, types.Hash{1}, types.Hash{2}), "certificate")
}
