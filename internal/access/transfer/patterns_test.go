package transfer

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"forkguard.dev/forkguard/internal/lab/fixture"
)

func TestAPatternThatIsPlainlyMistypedIsRefused(t *testing.T) {
	for advice, texts := range map[string][]string{
		"empty":           {"", "+ ", "- "},
		"--exclude-from":  {".env\r", "\ufeff.env", ".env\nuploads/", "uploads/\r"},
		"cannot be seen":  {".env\t", ".\x00e\x00", ".e\u200bnv", ".env ", " .env", "uploads/ ", "uploads /", ".env\u00a0", "\u202a.env", "+  keep.o"},
		`"+ NAME"`:        {"!keep.o"},
		"like a flag":     {"--dry-run", "-n", "-*.o", "--exclude=.env"},
		"quotes":          {"'*.o'", `".env"`, "“.env”", "`.env`", `".env",`},
		"comment":         {".env # secrets", ".env #secrets"},
		"not a path":      {"~/src/.env", "$HOME/.env", "${OUT}", `C:\src\.env`, "%TEMP%/x"},
		`"/" between`:     {`build\out`, `uploads\`, `.\secret`, `build\*.o`, `\*.o`, `\#notes`, `.*\.o$`, `my\ file`, `\`, `\\`, `\\*`, `\*`},
		"braces":          {"*.{o,a}", "log{1..3}"},
		"an empty name":   {"./a", "a//b", "/", ".", "../a", "a/.", "a/../b", "+ ./a"},
		"hold no list":    {`["*.key", ".env"]`, `['.env']`, `exclude = ["a"]`, "[*.key, .env]", "*.[key|pem]", "*.[key,pem]"},
		"parentheses":     {"*.(key|pem)", "*.@(key|pem)", "*.@(key)", "a!(b)"},
		"would forget":    {"!"},
		"only ASCII":      {"caf[éè]"},
		"backwards":       {"[b-a]"},
		"longer than 409": {strings.Repeat("a", maxPatternLength+1)},
	} {
		for _, text := range texts {
			_, err := ParsePatterns([]string{"fine", text, "fine"})
			if refusal, ok := errors.AsType[*PatternError](err); !ok || refusal.Index != 1 || !strings.Contains(refusal.Reason.Error(), advice) {
				t.Errorf("%.50q gives %v, and should tell of %s", text, err, advice)
			}
		}
	}
	for _, texts := range [][]string{{"*.o", "+ keep.o"}, {"*.o", "+ keep.o", "*.a"}, {"+ *.c"}, slices.Repeat([]string{"a"}, maxPatterns+1)} {
		if _, err := ParsePatterns(texts); err == nil {
			t.Errorf("%.50q was taken", texts[:min(3, len(texts))])
		}
	}
}

func TestOddNamesCanStillBeExcluded(t *testing.T) {
	for text, name := range map[string]string{
		"a[ ]": "a ", `[\!]a`: "!a", "[-]n": "-n", "a [#] b": "a # b", `a[\\]b`: `a\b`, "[{]a,b}": "{a,b}", "[*]": "*", `\[a\]`: "[a]", "Icon?": "Icon\r",
		"* (1).*": "a (1).txt", "*.[ch]": "a.c", "[a-z0-9,_]": ",", "*.[pP][eE][mM]": "a.pem",
		"#*#": "#a#", "*~": "a~", "~$*": "~$a.doc", "$RECYCLE.BIN": "$RECYCLE.BIN", "*,v": "a,v", "Issue #12": "Issue #12", "+page.js": "+page.js", "...": "...",
		"می\u200cرود": "می\u200cرود", "caf\u00e9": "cafe\u0301", "cafe\u0301*": "caf\u00e9s", "cafe*": "cafe\u0301",
	} {
		if patterns, err := ParsePatterns([]string{text}); err != nil || !patterns.Match(name, false) {
			t.Errorf("%q does not exclude %q: %v", text, name, err)
		}
	}
}

func TestAPatternThatMissesWhatItIsMeantForIsRefused(t *testing.T) {
	_, tree, _ := newSavedTree(t, "uploads/photo", "only saved")
	src := t.TempDir() + "/proj"
	writeFiles(t, src, ".env", "", "a.o", "", "My Files/a", "", "Files", "", "lib/gen", "", "lib/x/gen", "", "lib/proj/a.o", "", "out/deep", "")
	link := t.TempDir() + "/link"
	must(t, os.Symlink(src, link))
	check := func(texts ...string) error {
		return fixture.Must(ParsePatterns(texts)).CheckAgainst(t.Context(), tree.client, link, tree.name, unobserved{})
	}
	for text, meant := range map[string]string{
		src + "/.env": "/.env", link + "/.env": "/.env", "proj/.env": "/.env", "/proj/*.o": "/*.o", "/t/uploads/": "/uploads/", "t/uploads/*": "/uploads/*",
		"**/proj/.env": "/.env", "*/proj/.env": "/.env",
		".git,.env": ".env", "*.a *.o": "*.o", ".git; uploads/": "uploads/", "y|.env": ".env", "P uploads/": "uploads/", "* .env": ".env",
		"^.env$": ".env", "＊.o": "*.o", "My\u00a0Files": "My Files", "lib/**/gen": "lib/gen",
	} {
		if err := check(text); !errors.As(err, new(*PatternError)) || !strings.Contains(err.Error(), `as "`+meant+`" would`) {
			t.Errorf("%q gives %v", text, err)
		}
		if err := check("+ "+meant, text); err != nil && meant != "My Files" {
			t.Errorf("%q, after the exception that was advised: %v", text, err)
		}
	}
	if check("+ proj/.env", ".*") == nil {
		t.Error("an exception with the tree's own name was taken")
	}
	for _, texts := range [][]string{{"My Files"}, {"proj/a.o"}, {"*,v"}, {"no such name"}, {"lib/**/gen", "lib/gen"}, {"out/", "y deep"}, {"proj/"}} {
		if err := check(texts...); err != nil {
			t.Errorf("%q gives %v", texts, err)
		}
	}
}
