"""The parts of the group ristretto255 (RFC 9496) that recomputing a commitment needs."""

P = 2**255 - 19
ORDER = 2**252 + 27742317777372353535851937790883648493
D = -121665 * pow(121666, -1, P) % P
SQRT_M1 = pow(2, (P - 1) // 4, P)

# Extended coordinates (X, Y, Z, T).
Point = tuple[int, int, int, int]
IDENTITY: Point = (0, 1, 1, 0)


def select_even(value: int) -> int:
    """Returns whichever of `value` and `-value` is even modulo P."""
    return -value % P if value % P & 1 else value % P


def compute_square_root(numerator: int, denominator: int) -> tuple[bool, int]:
    """Returns whether the ratio is a square, and the root of it or of SQRT_M1 times it."""
    root = numerator * denominator**3 * pow(numerator * denominator**7, (P - 5) // 8, P)
    check = denominator * root * root % P
    if check in (-numerator % P, -numerator * SQRT_M1 % P):
        root *= SQRT_M1
    return check in (numerator % P, -numerator % P), select_even(root)


SQRT_AD_MINUS_ONE = P - compute_square_root(-D - 1, 1)[1]
INVERSE_SQRT_A_MINUS_D = compute_square_root(1, -1 - D)[1]


def add_points(left: Point, right: Point) -> Point:
    a = (left[1] - left[0]) * (right[1] - right[0])
    b = (left[1] + left[0]) * (right[1] + right[0])
    c, d = 2 * D * left[3] * right[3] % P, 2 * left[2] * right[2]
    e, f, g, h = b - a, d - c, d + c, b + a
    return e * f % P, g * h % P, f * g % P, e * h % P


def multiply_point(scalar: int, point: Point) -> Point:
    if scalar < 0:
        return multiply_point(-scalar, (-point[0], point[1], point[2], -point[3]))
    product = IDENTITY
    for bit in f"{scalar:b}":
        product = add_points(product, product)
        if bit == "1":
            product = add_points(product, point)
    return product


def map_to_point(data: bytes) -> Point:
    t = int.from_bytes(data, "little") % 2**255
    r = SQRT_M1 * t * t % P
    v = (-1 - r * D) * (r + D) % P
    is_square, s = compute_square_root((r + 1) * (1 - D * D) % P, v)
    if not is_square:
        s = -select_even(s * t)
    n = (-1 if is_square else r) * (r - 1) * (D - 1) ** 2 - v
    w0, w1, w2, w3 = 2 * s * v, n * SQRT_AD_MINUS_ONE, 1 - s * s, 1 + s * s
    return w0 * w3 % P, w2 * w1 % P, w1 * w3 % P, w0 * w2 % P


def derive_point(uniform_bytes: bytes) -> Point:
    return add_points(
        map_to_point(uniform_bytes[:32]), map_to_point(uniform_bytes[32:])
    )


def encode_point(point: Point) -> bytes:
    x, y, z, t = point
    u1, u2 = (z + y) * (z - y) % P, x * y % P
    inverse_root = compute_square_root(1, u1 * u2 * u2 % P)[1]
    z_inverse = inverse_root * u1 * inverse_root * u2 * t % P
    denominator = inverse_root * u2
    if t * z_inverse % P & 1:
        x, y = y * SQRT_M1, x * SQRT_M1
        denominator = inverse_root * u1 * INVERSE_SQRT_A_MINUS_D
    if x * z_inverse % P & 1:
        y = -y
    return select_even(denominator * (z - y)).to_bytes(32, "little")
