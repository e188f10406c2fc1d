# An emptied site cannot reconnect after all its neighbors were rekeyed

## Found by

A model tester of the core.

## Symptom

The site stayed unreachable and without its records.

## Cause

Revisions travel only over links that the installed manifest's keys authenticate, and it has no current key of a
neighbor.

## What remains

This is not fixed, and no fix was built. Updates carry the authority's signature, so a neighbor could serve them over a
handshake in which only the site is authenticated. Until then, the owner needs a file from `fleet export`.
