package com.dinvale.modelpool.api.format;

/**
 * A model in a file, a directory or an archive.
 *
 * @param name of the file that defines it, such as {@code a/MLmodel}, relative to the directory or archive; empty for a file
 *     that is the model itself, so that {@code path.resolve(name)} is right for both
 */
public record DetectedModel(ModelFormat format, String name) {}
