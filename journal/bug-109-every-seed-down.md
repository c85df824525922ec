# Bug 109: restarted nodes do not find each other while every seed is down

## How it showed

All ranges had moved off the five seeds. After a restart of every node, the five that held the ranges served nothing
until one seed was started too. No data was lost.

## Cause

A node keeps the other nodes' addresses only in memory. When it starts it knows those of its seeds, and asks a seed for the rest.

## Still open

Name enough nodes in `seeds` that one is always up. A fix would store the list of members, and use it only where no seed
answers, since a stored address may be stale. It has not been tried.

## Test

`tests/faults/seeds_down.py`, which is expected to fail.
