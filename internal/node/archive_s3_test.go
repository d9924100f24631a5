//go:build s3

package node_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/node/nodetest"
	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

const (
	accessKeyID, secretAccessKey = "test-key", "test-secret"
	identitiesFormat             = `{"identities": [{"name": "test", "actions": ["Admin"], "credentials": [{"accessKey": %q, "secretKey": %q}]}]}`
)

// startSeaweedFS runs the weed program from PATH on loopback, and returns the URL of an empty bucket.
func startSeaweedFS(t *testing.T) string {
	directory := t.TempDir()
	identitiesPath := filepath.Join(directory, "s3.json")
	testnet.Must(0, os.WriteFile(identitiesPath, fmt.Appendf(nil, identitiesFormat, accessKeyID, secretAccessKey), 0o600))
	arguments := []string{
		"server", "-dir=" + directory, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.volumeSizeLimitMB=1024",
		"-s3", "-s3.config=" + identitiesPath, "-s3.port.iceberg=0", "-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock", "-volume.max=32",
	}
	services := []string{"s3", "master", "volume", "filer"}
	basePort := testnet.Must(devnet.FindBasePort(2 * len(services)))
	for index, service := range services {
		arguments = append(arguments, fmt.Sprintf("-%s.port=%d", service, basePort+2*index), fmt.Sprintf("-%s.port.grpc=%d", service, basePort+2*index+1))
	}
	server := exec.CommandContext(t.Context(), "weed", arguments...)
	server.Dir, server.Env = directory, append(os.Environ(), "TMPDIR="+directory)
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Wait() }) // The test's context has killed it.

	endpoint := fmt.Sprint("127.0.0.1:", basePort)
	admin := testnet.Must(minio.New(endpoint, &minio.Options{Creds: credentials.NewStaticV4(accessKeyID, secretAccessKey, ""), MaxRetries: 1}))
	nodetest.WaitUntil(t, func(ctx context.Context) error { return admin.MakeBucket(ctx, "ledger", minio.MakeBucketOptions{}) })
	return "http://" + endpoint + "/ledger"
}

// newS3Configurer returns a function that gives each of its arguments its own prefix in one bucket.
func newS3Configurer(t *testing.T) func(*home.Config) {
	url, credentialsPath := startSeaweedFS(t), filepath.Join(t.TempDir(), "archive.toml")
	testnet.Must(0, os.WriteFile(credentialsPath, fmt.Appendf(nil, "access_key_id = %q\nsecret_access_key = %q\n", accessKeyID, secretAccessKey), 0o600))
	prefixCount := 0
	return func(config *home.Config) {
		prefixCount++
		config.Archive, config.ArchiveCredentialsFile = fmt.Sprint(url, "/prefix-", prefixCount), credentialsPath
	}
}

func TestS3ArchivedFilePaysNothingTwiceOnAnyNode(t *testing.T) {
	checkArchivingNodes(t, newS3Configurer(t))
}

// All nodes prune, so only the archive nodes' objects have the first file. Node 5 has no archive.
func TestS3ArchiveNodesServeANodeWithoutAnArchive(t *testing.T) {
	n := &archivingNetwork{Network: nodetest.CreateNetwork(t, "9", "9", "9", "9", "9", "1"), t: t}
	configureArchive := newS3Configurer(t)
	for index, h := range n.Homes {
		if index < types.DefaultArchiveNodeCount {
			configureArchive(&h.Config)
		}
		n.startNode(t.Context(), index)
	}
	heights := n.payFile(5, 0)
	for index := range n.Homes {
		n.waitForStoreHeight(index, (*blockstore.Store).PrunedHeight, slices.Max(heights))
	}
	n.checkHistory(5, heights, 1)
}
