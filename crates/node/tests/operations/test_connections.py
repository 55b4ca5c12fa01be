"""What a connection can make a node buffer before it has shown any token."""

import socket
import struct


def test_a_frame_of_http_2_is_no_larger_than_any_connections_buffer(cluster):
    with socket.create_connection(("127.0.0.1", cluster.nodes[0].port), timeout=30) as link:
        link.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + bytes([0, 0, 0, 4, 0, 0, 0, 0, 0]))
        with link.makefile("rb") as frames:
            head = frames.read(9)
            settings = dict(struct.iter_unpack(">HI", frames.read(int.from_bytes(head[:3], "big"))))
    is_settings, frame_bytes_max = head[3] == 4, settings.get(5, 16384)
    assert is_settings and frame_bytes_max <= 32 << 10
