"""Verifies the rows of `ledger export --content records`, as docs/auditor.md describes them."""

from collections.abc import Iterable, Iterator
from functools import cache, reduce
from io import BytesIO
from itertools import groupby

from blake3 import blake3
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

import ristretto

Row = dict[str, str]
RECEIPT_DOMAIN = b"nexbridge receipt v2\0"
ACKNOWLEDGEMENT_DOMAIN = b"nexbridge acknowledgement v2\0"
ROOT_DOMAIN = b"nexbridge batch root v4\0"
FIRST_GATEWAY_ID = 2**31
SIGNATURE_LENGTH = 64


def derive_wide_bytes(context: str, data: bytes) -> bytes:
    return blake3(data, derive_key_context=context).digest(64)


GENERATORS = [
    ristretto.derive_point(
        derive_wide_bytes("nexbridge v2 commitment generator", bytes([index]))
    )
    for index in range(3)
]


@cache
def compute_commitment(energy_mwh: int, money_picos: int, seed: bytes) -> bytes:
    wide_bytes = derive_wide_bytes("nexbridge v2 blinding factor", seed)
    blinding = int.from_bytes(wide_bytes, "little") % ristretto.ORDER
    scalars = (energy_mwh, money_picos, blinding)
    terms = map(ristretto.multiply_point, scalars, GENERATORS)
    return ristretto.encode_point(reduce(ristretto.add_points, terms))


def commit_to_row(row: Row) -> bytes:
    sign = -1 if row["peer"] and int(row["peer"]) < int(row["holder"]) else 1
    return compute_commitment(
        sign * int(row["energy_mwh"]),
        sign * int(row["money_picos"]),
        bytes.fromhex(row["blinding_seed"]),
    )


def read_varint(stream: BytesIO) -> int:
    byte = stream.read(1)[0]
    return byte if byte < 0x80 else byte - 0x80 + (read_varint(stream) << 7)


def is_signed_by(key: str, signature: bytes, message: bytes) -> bool:
    """Also rejects the signatures with a torsion component, which ZIP 215 accepts and no node creates."""
    try:
        public_key = Ed25519PublicKey.from_public_bytes(bytes.fromhex(key))
        public_key.verify(signature, message)
    except InvalidSignature:
        return False
    return True


def read_signed_root(stream: BytesIO, signed_bytes: bytes) -> bytes:
    """Follows the Merkle path in `stream`, from the leaf of `signed_bytes`."""
    node = blake3(b"\0" + signed_bytes).digest()
    for _ in range(read_varint(stream)):
        is_right, sibling = read_varint(stream), stream.read(32)
        node = blake3(b"\1" + (node + sibling if is_right else sibling + node)).digest()
    return ROOT_DOMAIN + node


def find_receipt_problems(rows: list[Row], keys: dict[str, str]) -> Iterator[str]:
    """`rows` are those of one saved receipt. `keys` is the output of `ledger keys`."""
    last = rows[-1]
    signed = bytes.fromhex(last["receipt"])
    message = RECEIPT_DOMAIN + signed[:-SIGNATURE_LENGTH]
    if not is_signed_by(keys[last["holder"]], signed[-SIGNATURE_LENGTH:], message):
        yield "the site's signature is invalid"
        return
    stream = BytesIO(signed[16:])
    site, sequence, _, _, link_count = (read_varint(stream) for _ in range(5))
    listed = [(str(read_varint(stream)), stream.read(32)) for _ in range(link_count)]
    listed.append(("", stream.read(32)))
    if (str(site), str(sequence)) != (last["holder"], last["sequence"]) or listed != [
        (row["peer"], commit_to_row(row)) for row in rows
    ]:
        yield "the rows do not open the commitments"

    certified = bytes.fromhex(last["acknowledgement"])
    stream = BytesIO(certified)
    _, _, _, receipt_hash, matched_links, *_ = (
        stream.read(length) if length else read_varint(stream)
        for length in (16, 0, 0, 32, 0, 0, 32, 0, 0)
    )
    assert isinstance(matched_links, int)
    acknowledgement = ACKNOWLEDGEMENT_DOMAIN + certified[: stream.tell()]
    signature_count = read_varint(stream)
    if signature_count == 0:
        acknowledgement = read_signed_root(stream, acknowledgement)
        signature_count = read_varint(stream)
    signer_ids = set()
    for _ in range(signature_count):
        gateway_id = str(FIRST_GATEWAY_ID + stream.read(1)[0])
        signature = stream.read(SIGNATURE_LENGTH)
        if is_signed_by(keys[gateway_id], signature, acknowledgement):
            signer_ids.add(gateway_id)
    gateway_count = sum(int(node_id) >= FIRST_GATEWAY_ID for node_id in keys)
    if 2 * len(signer_ids) <= gateway_count or receipt_hash != blake3(message).digest():
        yield "no gateway majority has acknowledged it"
    for index, row in enumerate(rows):
        if row["counterparty"] != (
            row["peer"] if matched_links >> index & 1 else "pool"
        ):
            yield f"the counterparty of record {index} is not the acknowledged one"


def list_problems(rows: Iterable[Row], keys: dict[str, str]) -> list[str]:
    """Checks the saved receipts of whole exports, in their order."""
    problems = []
    next_sequences: dict[str, int] = {}
    for (holder, sequence), group in groupby(
        (row for row in rows if row["is_saved"] == "true"),
        lambda row: (row["holder"], int(row["sequence"])),
    ):
        found = list(find_receipt_problems(list(group), keys))
        if sequence != next_sequences.get(holder, 0):
            found.append("its predecessor is missing")
        next_sequences[holder] = sequence + 1
        problems += [f"site {holder}, receipt {sequence}: {text}" for text in found]
    return problems
