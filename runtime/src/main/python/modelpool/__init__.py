"""What a Python model may import from the pool."""


class InferenceError(Exception):
    """A call to another model has no result. Unless the model handles it, its request ends with DEPENDENCY_FAILED."""

    def __init__(self, model: str, message: str) -> None:
        super().__init__(f"its call to model '{model}' has no result: {message}")
        self.model = model
        self.reason = message.partition(":")[0]
