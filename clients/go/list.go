package tallydb

import "context"

// A List goes through items, and fetches pages as it needs them.
//
//	accounts := client.Accounts("customer/")
//	for accounts.Next(ctx) {
//		fmt.Println(accounts.Item())
//	}
//	return accounts.Err()
type List[T any] struct {
	fetch      func(context.Context) error
	page       []T
	isLastPage bool
	item       T
	err        error
}

// newList takes a function that fetches the page at a cursor, and gives an empty cursor with the last.
func newList[Message, T any](
	convert func(Message, error) (T, error),
	fetch func(context.Context, *string) ([]Message, string, error),
) *List[T] {
	var cursor *string
	list := &List[T]{}
	list.fetch = func(ctx context.Context) error {
		messages, next, err := fetch(ctx, cursor)
		page := make([]T, len(messages))
		for i, message := range messages {
			page[i], err = convert(message, err)
		}
		if err == nil {
			list.page, list.isLastPage, cursor = page, next == "", &next
		}
		return err
	}
	return list
}

// pageLimit leaves a list's first page small, since it is often all that is read. The others are as large as can be.
func pageLimit(cursor *string) *uint32 {
	if cursor == nil {
		return nil
	}
	return optional(uint32(1000))
}

var errNoCursor = olderNode("gave no cursor to go on from", "cursor")

type recordKey struct {
	payer uint64
	id    string
}

// refuseRepeats gives a check for each page of one list. An older node drops the cursor, and begins again.
func refuseRepeats[Record interface {
	GetPayer() uint64
	GetId() string
}]() func([]Record, error) error {
	var earlier map[recordKey]bool
	return func(page []Record, err error) error {
		if err != nil {
			return err
		}
		keys := map[recordKey]bool{}
		for _, record := range page {
			key := recordKey{record.GetPayer(), record.GetId()}
			if keys[key] = true; earlier[key] {
				return olderNode("has begun the list again", "cursor")
			}
		}
		earlier = keys
		return nil
	}
}

// nextOf gives the cursor that follows a page, unless fetching that page ended with err.
func nextOf(page interface {
	GetNext() string
	GetContinues() bool
}, err error) (string, error) {
	if err == nil && page.GetContinues() && page.GetNext() == "" {
		return "", errNoCursor
	}
	return page.GetNext(), err
}

// Next moves to the next item. It returns false at the end, or on an error. After an error it can be
// called again, and goes on from where it was.
func (l *List[T]) Next(ctx context.Context) bool {
	for len(l.page) == 0 {
		if l.isLastPage {
			return false
		}
		if l.err = l.fetch(ctx); l.err != nil {
			return false
		}
	}
	l.item, l.page = l.page[0], l.page[1:]
	return true
}

// Item is the one that Next moved to.
func (l *List[T]) Item() T { return l.item }

// Err is why Next returned false, or nil at the end of the list.
func (l *List[T]) Err() error { return l.err }
