package bucket

import (
	"context"
	"errors"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
)

// A firewall's list may have only the name that was given. This test only signs addresses, and can open no connection.
func TestOnlyADualStackEndpointLeadsToADualStackHost(t *testing.T) {
	for _, host := range []string{"s3.eu-west-1.amazonaws.com", "s3.dualstack.eu-west-1.amazonaws.com"} {
		b, err := New(Config{Endpoint: "https://" + host, Region: "eu-west-1", Bucket: "team", AccessKey: "a", SecretKey: "b"})
		if err != nil {
			t.Fatal(err)
		}
		b.transport.(*http.Transport).DialContext = func(context.Context, string, string) (net.Conn, error) { return nil, errors.ErrUnsupported }
		for _, client := range []*minio.Client{b.client, b.once} {
			if u, err := client.PresignedGetObject(t.Context(), b.name, "key", time.Minute, nil); err != nil || u.Host != "team."+host {
				t.Errorf("%s leads to %v: %v", host, u, err)
			}
		}
	}
}
