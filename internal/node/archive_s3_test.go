//go:build s3

package node_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"marlowe.example/marrow/internal/cli/devnet"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/node/nodetest"
	"marlowe.example/marrow/internal/testing/testnet"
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

func TestS3ArchivedFilePaysNothingTwiceOnAnyNode(t *testing.T) {
	url, credentialsPath := startSeaweedFS(t), filepath.Join(t.TempDir(), "archive.toml")
	testnet.Must(0, os.WriteFile(credentialsPath, fmt.Appendf(nil, "access_key_id = %q\nsecret_access_key = %q\n", accessKeyID, secretAccessKey), 0o600))
	prefixCount := 0
	checkArchivingNodes(t, func(config *home.Config) {
		prefixCount++
		config.Archive, config.ArchiveCredentialsFile = fmt.Sprint(url, "/prefix-", prefixCount), credentialsPath
	})
}
