package scenario

import (
	"strings"
	"testing"

	"tallydb/conformance/check"
)

const smallFeed = `{"kind":"account_opened","timestamp":"1","account":"7"}
{"kind":"transfer","timestamp":"2","id":"a","effective_at":"9","legs":[{"account":"7","amount":"-5"}]}
`

var alteredFeeds = map[string]string{
	"a change that is lost":    smallFeed[strings.Index(smallFeed, "\n"):],
	"changes that come twice":  smallFeed + smallFeed,
	"a void that never was":    smallFeed + `{"kind":"void","timestamp":"2","id":"h"}`,
	"a change that is altered": strings.Replace(smallFeed, "-5", "-6", 1),
}

func TestAnAlteredFeedIsFound(t *testing.T) {
	// The program in docs/developers/digest.md gave this.
	digests := []digest{{2, "41a6824dd05ab6624abc308caaaa9a6e37b9229972db27c222974ae9da9b3174"}}
	judge := func(text string) check.Violations {
		lines := parseFeed([]byte(text))
		return append(judgeDigests(digests, lines), judgeImport(parseFeed([]byte(smallFeed)), lines)...)
	}
	if found := judge(smallFeed); len(found) > 0 {
		t.Errorf("a sound feed has %v", found)
	}
	for name, text := range alteredFeeds {
		if found := judge(text); !found.Has(check.Digests) || !found.Has(check.Imports) {
			t.Errorf("%s went unnoticed", name)
		}
	}
}
