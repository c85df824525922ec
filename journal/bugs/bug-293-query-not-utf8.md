# Bug 293: a query that was not UTF-8 found another name

Found by: a tester who followed other testers' leads (a model).

## How it showed

`?name=caf%E9` found the account whose name is "caf" and U+FFFD. So did a prefix, a reference and a tag.

## Cause

The query's parser replaces such bytes. Java's audit had the like: protobuf wrote half of a surrogate pair in its prefix as `?`.

## Fix

The guard of [bug 271](bug-271-empty-parameter.md) refuses them. Java and Go check the text of a unary call as they do that of a request on the stream.

## Test

That of bug 271, and each of those libraries' own checks.

## Cost

A query is decoded once more. That was not measured.
