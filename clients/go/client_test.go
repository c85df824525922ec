// What only Go can get wrong, and needs no cluster. The shared scenarios are in ../tests.
package tallydb_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"tallydb.example/tallydb"
)

func connectToNobody(t *testing.T) *tallydb.Client {
	client, err := tallydb.Connect(tallydb.Config{Addresses: []string{"127.0.0.1:1"}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	return client
}

func TestAStringThatIsNotUTF8IsInvalid(t *testing.T) {
	_, err := connectToNobody(t).Transfer(context.Background(), tallydb.Transfer{ID: "\xff"})
	if !errors.Is(err, tallydb.ErrInvalid) {
		t.Fatal(err)
	}
}

func TestAnErrorAlsoMatchesThatOfItsContext(t *testing.T) {
	ctx, cancel := context.WithTimeout(context.Background(), 100*time.Millisecond)
	defer cancel()
	_, err := connectToNobody(t).Transfer(ctx, tallydb.Transfer{ID: tallydb.NewID()})
	if !errors.Is(err, tallydb.ErrUnavailable) || !errors.Is(err, context.DeadlineExceeded) {
		t.Fatal(err)
	}
}
