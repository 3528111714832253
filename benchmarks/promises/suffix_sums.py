"""A segment tree, with which the quota check takes O(n log n) time instead of hours for a long run."""


class SuffixSums:
    """Numbers of which any suffix can be incremented, and the maximum of any suffix be found."""

    def __init__(self, values: list[float]) -> None:
        self.leaf_count = 1 << len(values).bit_length()
        # An increment of a suffix is stored at its first index, so a value includes all increments up to its index.
        self.increments = [0] * (2 * self.leaf_count)
        # The largest value below each node, counting only the increments below that node.
        self.maxima = [float("-inf")] * (2 * self.leaf_count)
        self.maxima[self.leaf_count : self.leaf_count + len(values)] = values
        for node in reversed(range(1, self.leaf_count)):
            self.update_node(node)

    def update_node(self, node: int) -> None:
        left, right = 2 * node, 2 * node + 1
        self.increments[node] = self.increments[left] + self.increments[right]
        self.maxima[node] = max(self.maxima[left], self.increments[left] + self.maxima[right])

    def increment_from(self, index: int) -> None:
        node = self.leaf_count + index
        self.increments[node] += 1
        self.maxima[node] += 1
        while node := node // 2:
            self.update_node(node)

    def find_max_from(self, index: int) -> float:
        node = self.leaf_count + index
        maximum = self.maxima[node]
        while node > 1:
            if node % 2:
                maximum += self.increments[node - 1]
            else:
                maximum = max(maximum, self.increments[node] + self.maxima[node + 1])
            node //= 2
        return maximum
