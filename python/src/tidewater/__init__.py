"""The Python client for Tidewater."""

from tidewater.client import Client, KafkaToken, Result
from tidewater.errors import TidewaterError
from tidewater.producer import Ack, Producer

__all__ = ["Ack", "Client", "KafkaToken", "Producer", "Result", "TidewaterError"]
