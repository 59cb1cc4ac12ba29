package clustertest

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/tools/cluster"
)

// StartS3 starts a MinIO server on loopback with one bucket. It sets the AWS environment variables, so a
// cluster that uses the bucket must start afterwards. Without minio, it skips the test except in CI.
func StartS3(t *testing.T) (bucketURL, secretKey string) {
	const accessKey, secret, bucketName, region = "test-access-key", "test-secret-key", "test-bucket", "us-east-1"
	if _, err := exec.LookPath("minio"); err != nil && os.Getenv("CI") == "" {
		t.Skip("minio is not installed")
	}
	address := ReserveAddress(t)
	command := exec.Command("minio", "server", "--quiet", "--address", address, t.TempDir())
	command.Env = []string{
		"HOME=" + t.TempDir(), "MINIO_ROOT_USER=" + accessKey, "MINIO_ROOT_PASSWORD=" + secret, "MINIO_UPDATE=off", "MINIO_BROWSER=off", "GOMAXPROCS=2",
	}
	command.Stderr = t.Output()
	server, err := cluster.StartChild(command, syscall.SIGKILL)
	require.NoError(t, err)
	t.Cleanup(func() { server.Stop(syscall.SIGKILL, time.Minute) })
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL_S3": "http://" + address, "AWS_REGION": region, "AWS_EC2_METADATA_DISABLED": "true",
		"AWS_ACCESS_KEY_ID": accessKey, "AWS_SECRET_ACCESS_KEY": secret, "AWS_SESSION_TOKEN": "",
	} {
		t.Setenv(name, value)
	}
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewEnvAWS(), Region: region, MaxRetries: 1})
	require.NoError(t, err)
	require.Eventually(t, func() bool { return client.MakeBucket(t.Context(), bucketName, minio.MakeBucketOptions{}) == nil }, time.Minute, 50*time.Millisecond)
	return "s3://" + bucketName, secret
}
