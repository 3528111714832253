"""Reads a photographed receipt: decodes it, finds its text, recognizes each piece, and classifies the expense."""

import io
from pathlib import Path
from typing import Any, ClassVar

import numpy as np
from numpy.typing import NDArray
from PIL import Image, ImageOps, UnidentifiedImageError
from scipy import ndimage

Array = NDArray[Any]
Box = tuple[int, int, int, int]

MAX_PAGE_PIXELS = 960
PAGE_MULTIPLE = 32
LINE_HEIGHT = 48
MAX_LINE_WIDTH = 1600
MAX_BOX_COUNT = 120
MIN_PIXEL_SCORE = 0.3
MIN_BOX_SCORE = 0.6

# The detector marks only the core of a text. This is the factor by which PaddleOCR expands it.
EXPANSION_RATIO = 1.6


def normalize_image(image: Image.Image, width: int, height: int) -> Array:
    """Returns one image of shape [1, 3, height, width], with blue first and values from -1 to 1."""
    pixels = np.asarray(image.resize((width, height), Image.Resampling.BILINEAR))
    channels = pixels.transpose(2, 0, 1)[None, ::-1].astype(np.float32, order="C")
    channels *= 2 / 255
    channels -= 1
    return channels


def find_boxes(scores: Array, image: Image.Image) -> list[Box]:
    """Returns the texts in the coordinates of `image`. `scores` has the probability of text for each pixel."""
    x_scale, y_scale = image.width / scores.shape[1], image.height / scores.shape[0]
    boxes = []
    for rows, columns in ndimage.find_objects(ndimage.label(scores > MIN_PIXEL_SCORE)[0]):
        height, width = rows.stop - rows.start, columns.stop - columns.start
        if min(height, width) >= 3 and scores[rows, columns].mean() >= MIN_BOX_SCORE:
            margin = EXPANSION_RATIO * width * height / (2 * (width + height))
            left, right = (
                max(0, (columns.start - margin) * x_scale),
                min(image.width, (columns.stop + margin) * x_scale),
            )
            top, bottom = max(0, (rows.start - margin) * y_scale), min(image.height, (rows.stop + margin) * y_scale)
            boxes.append((int(left), int(top), int(right), int(bottom)))
    return boxes[:MAX_BOX_COUNT]


def join_lines(boxes: list[Box], texts: list[str]) -> list[str]:
    """Joins the texts that stand beside one another, such as an item and its price."""
    lines: list[list[tuple[Box, str]]] = []
    for box, text in sorted(zip(boxes, texts), key=lambda piece: piece[0][1]):
        if not lines or (box[1] + box[3]) / 2 > lines[-1][0][0][3]:
            lines.append([])
        lines[-1].append((box, text))
    return [" ".join(text for _, text in sorted(line)) for line in lines]


class Model:
    inputs: ClassVar = {"image": ("BYTES", [1])}
    outputs: ClassVar = {"lines": ("BYTES", [-1]), "category": ("BYTES", [1])}

    def load(self, directory: str) -> None:
        # Class 0 is the blank between characters, and the last one is the space.
        self.characters = ["", *Path(directory, "characters.txt").read_text().splitlines(), " "]

    def predict(self, inputs: dict[str, Array], context: Any) -> dict[str, Any]:
        try:
            image = ImageOps.exif_transpose(Image.open(io.BytesIO(inputs["image"][0]))).convert("RGB")
        except (UnidentifiedImageError, OSError) as error:
            raise ValueError("the input 'image' is not a complete JPEG or PNG file") from error
        scale = min(1, MAX_PAGE_PIXELS / max(image.size))
        width, height = (max(1, round(size * scale / PAGE_MULTIPLE)) * PAGE_MULTIPLE for size in image.size)
        (scores,) = context.infer("text-detector", {"x": normalize_image(image, width, height)}).values()
        boxes = find_boxes(scores[0, 0], image)

        calls = [("text-recognizer", {"x": self.crop_text(image, box)}) for box in boxes]
        texts = [self.decode_text(*outputs.values()) for outputs in context.infer_all(calls)]
        lines = join_lines(boxes, texts)

        category = context.infer("expense-classifier", {"text": ["\n".join(lines)]})["predict"]
        return {"lines": np.array(lines, object), "category": category}

    @staticmethod
    def crop_text(image: Image.Image, box: Box) -> Array:
        text = image.crop(box)
        width = min(MAX_LINE_WIDTH, max(LINE_HEIGHT, round(text.width * LINE_HEIGHT / text.height)))
        return normalize_image(text, width, LINE_HEIGHT)

    def decode_text(self, probabilities: Array) -> str:
        """Takes the likeliest class of each column, once for each run of equal ones."""
        classes = probabilities[0].argmax(axis=1)
        return "".join(self.characters[index] for index in classes[np.diff(classes, prepend=-1) != 0]).strip()
