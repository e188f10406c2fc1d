# Adding and retiring gateways stopped settlement

## Symptom

A model tester found it, in the area storage and fleet. Six sequences, such as two gateways to one or one to three,
ended in `no_majority` or a false `data_lost`.

## Cause

A gateway became a voter before it had the log. A retired one lost its links while its vote was still needed.

## Fix

A new gateway receives the log without a vote until it has caught up. A quorum is a majority, or exactly half of the
voters if the other half is retired. That half intersects every majority, and there is only one, since ids are never
reused. `noraft` counts only majorities, so it is given the retired voters' agreement once that quorum exists. `fleet
retire` keeps a gateway until the responsive voters are a quorum without it. A separate revision that begins the
retirement was not needed, and would not help if one of two gateways is lost.

## Test

`added_gateways_get_no_vote_before_they_have_the_log`,
`half_of_the_voters_can_retire_at_once_and_a_majority_blocks_the_log`, and the model check
`change_of_voters_during_an_election_changes_no_committed_entry`, in which each gateway learns the revision at any time.
Three voters to two held in one run of 107,410 states, which is too slow for every test run. Two further checks add a
proposal, a restart or a read during the change, and an empty or old disk with the first manifest after it. With such a disk, one
voter to three held in one run of 87,922 states.

## Cost

Like a waiver, a retirement uses up the tolerance of one bad disk until the log has committed it. Certificates still
need a majority of the manifest's gateways, so a sole gateway saves nothing between `fleet add` and the start of the
second.
