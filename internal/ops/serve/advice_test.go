package serve

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAnErrorInTheSettingsGivesTheAdviceThatFitsIt(t *testing.T) {
	all := []string{"as UTF-8", "in double quotes", "with no quotes", "as a list"}
	for text, want := range map[string]string{
		"\xff\xfez\x00o\x00n\x00e\x00":    "as UTF-8",
		"z\x00o\x00n\x00e\x00":            "as UTF-8",
		"# Z\xfcrich\n":                   "as UTF-8",
		"zone = east":                     "in double quotes",
		"zone = east\r\ndata = \"d\"\r\n": "in double quotes",
		"zone = “east”":                   "in double quotes",
		"zone = 1":                        "in double quotes",
		"listen = 127.0.0.1:7400\n":       "in double quotes",
		"warm_history = 5m\n":             "in double quotes",
		"[s3]\nbucket = team\n":           "in double quotes",
		`tree_cache_bytes = "1000"`:       "with no quotes",
		"[s3]\ncache_bytes = \"10GB\"\n":  "with no quotes",
		"[s3]\ncache_bytes = 10GB\n":      "with no quotes",
		`join = "a@b:1"`:                  "as a list",
		`join = [a@b:1]`:                  "as a list",
		"zone = \"a\"\nzone = \"b\"":      "",
		"[s3\n":                           "",
	} {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, configName), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		_, err := Load(dir)
		for _, advice := range all {
			if err == nil || strings.Contains(err.Error(), advice) != (advice == want) {
				t.Errorf("%q should get the advice %q, and gets: %v", text, want, err)
				break
			}
		}
	}
}
