"""What a Python model may import from the pool."""


class InferenceError(Exception):
    """A call to another model has no result. Unless the model handles it, its request ends with DEPENDENCY_FAILED."""

    def __init__(self, model: str, message: str) -> None:
        self.model = model
        self.reason = message.partition(":")[0]
        if self.reason == "DEPENDENCY_FAILED":
            # The levels in between would only repeat this, and push the cause out of the message.
            message = f"{self.reason}: " + message.rpartition("has no result: ")[2].removeprefix(f"{self.reason}: ")
        super().__init__(f"its call to model '{model}' has no result: {message}")
