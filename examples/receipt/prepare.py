#!/usr/bin/env python3
"""Completes the models of the receipt pipeline in a directory that has PP-OCRv4's files, and draws a receipt."""

import argparse
import pickle
import random
import shutil
from pathlib import Path

from PIL import Image, ImageDraw, ImageFont
from sklearn.feature_extraction.text import TfidfVectorizer
from sklearn.linear_model import LogisticRegression
from sklearn.pipeline import make_pipeline

# The training receipts are generated from these words. A real classifier needs real ones.
ITEMS_BY_CATEGORY = {
    "groceries": ["Whole milk", "Rye bread", "Bananas", "Eggs", "Butter", "Rice", "Tomatoes", "Yogurt", "Apples"],
    "meals": ["Soup of the day", "Espresso", "Burger", "Table service", "House wine", "Dessert", "Salad", "Tip"],
    "office": ["Printer paper", "Toner", "Stapler", "Envelopes", "Notebook", "Ballpoint pens", "Folders", "Labels"],
    "travel": ["Unleaded fuel", "Parking", "Toll", "Train ticket", "Single room", "City tax", "Taxi fare", "Luggage"],
}


def create_rows(category: str, generator: random.Random, item_count: int) -> list[tuple[str, str]]:
    items = generator.sample(ITEMS_BY_CATEGORY[category], item_count)
    prices = [generator.randrange(50, 3000) for _ in items]
    rows = [(item, f"{cents / 100:.2f}") for item, cents in zip([*items, "TOTAL"], [*prices, sum(prices)])]
    return [(f"Receipt {generator.randrange(10_000, 99_999)}", ""), *rows, ("Thank you", "")]


def train_classifier(file: Path, generator: random.Random) -> None:
    categories = list(ITEMS_BY_CATEGORY) * 100
    receipts = [create_rows(category, generator, generator.randint(1, 6)) for category in categories]
    texts = ["\n".join(" ".join(row) for row in rows) for rows in receipts]
    # Sequences of characters tolerate the errors of recognition.
    classifier = make_pipeline(TfidfVectorizer(analyzer="char_wb", ngram_range=(3, 4)), LogisticRegression())
    file.write_bytes(pickle.dumps(classifier.fit(texts, categories)))


def draw_receipt(file: Path, rows: list[tuple[str, str]]) -> None:
    image = Image.new("RGB", (640, 960), (246, 243, 235))
    draw, font = ImageDraw.Draw(image), ImageFont.load_default(32)
    for index, (item, price) in enumerate(rows):
        draw.text((50, 70 + 76 * index), item, "black", font)
        draw.text((590, 70 + 76 * index), price, "black", font, anchor="ra")
    image.save(file, quality=85)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    directory = parser.parse_args().directory
    generator = random.Random(1)
    shutil.copytree(Path(__file__).with_name("pipeline"), directory / "pipeline", dirs_exist_ok=True)
    shutil.copy(directory / "ppocr_keys_v1.txt", directory / "pipeline/characters.txt")
    train_classifier(directory / "classifier.pkl", generator)
    draw_receipt(directory / "receipt.jpg", create_rows("groceries", generator, 8))


if __name__ == "__main__":
    main()
