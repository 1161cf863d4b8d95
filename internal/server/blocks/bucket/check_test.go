package bucket

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestOnlyARuleForAllOldVersionsEndsTheWarning(t *testing.T) {
	const tag = "<Tag><Key>k</Key><Value>v</Value></Tag>"
	for _, test := range []struct {
		filter, keep string
		grows        bool
	}{
		{"<Prefix></Prefix>", "", false},
		{tag, "", true},
		{"<ObjectSizeGreaterThan>1000</ObjectSizeGreaterThan>", "", true},
		{"<ObjectSizeLessThan>1000</ObjectSizeLessThan>", "", true},
		{"<And>" + tag + "</And>", "", true},
		{"<And><ObjectSizeGreaterThan>1000</ObjectSizeGreaterThan></And>", "", true},
		{"<And><ObjectSizeLessThan>1000</ObjectSizeLessThan></And>", "", true},
		{"<Prefix></Prefix>", "<NewerNoncurrentVersions>1</NewerNoncurrentVersions>", true},
	} {
		store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Query().Has("versioning") {
				fmt.Fprint(w, "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
				return
			}
			fmt.Fprintf(w, "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter>%s</Filter><NoncurrentVersionExpiration>"+
				"<NoncurrentDays>1</NoncurrentDays>%s</NoncurrentVersionExpiration></Rule></LifecycleConfiguration>", test.filter, test.keep)
		}))
		t.Cleanup(store.Close)
		b, err := New(Config{Endpoint: store.URL, Region: "here", Bucket: "blocks", AccessKey: "a", SecretKey: "s"})
		if err != nil {
			t.Fatal(err)
		}
		if b.KeepsDeleted(t.Context()) != test.grows {
			t.Errorf("with %s%s, it is not %v that the bucket only grows", test.filter, test.keep, test.grows)
		}
	}
}
