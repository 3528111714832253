package com.dinvale.modelpool.cli.admin;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.SecretFiles;
import com.dinvale.modelpool.client.admin.AdminClient;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Creates a token or a key, and hands out its secret, which the controllers do not keep. */
abstract class CreateSecretCommand extends AdminCommand {
    @Option(
            names = {"-o", "--secret-file"},
            paramLabel = "FILE",
            description = "Write the secret to this new file, of mode 0600, instead of printing it.")
    @Nullable
    Path secretFile;

    final void createSecret(AdminClient client, String path, Object body, String secretKey) {
        if (secretFile != null
                && (Files.exists(secretFile)
                        || !Files.isWritable(secretFile.toAbsolutePath().resolveSibling(".")))) {
            throw new InvalidInputException(
                    "--secret-file " + secretFile + " must be a new file in a writable directory");
        }
        JsonNode result = client.sendRequest("POST", path, encodeJson(body)).requireSuccess();
        try {
            writeSecret(result, secretKey);
        } catch (OperationFailedException e) {
            String name = result.path("name").asString();
            System.err.println("modelpool: revoking " + secretKey + " " + name + ", because its secret is lost");
            client.sendRequest("DELETE", path + "/" + encodeUriPart(name), null).requireSuccess();
            throw e;
        }
    }

    private void writeSecret(JsonNode result, String secretKey) {
        String secret = result.path(secretKey).asString();
        if (secretFile == null) {
            printResult(result, secret);
            if (System.out.checkError()) {
                throw new OperationFailedException("cannot write the secret to standard output");
            }
        } else {
            SecretFiles.writeSecret(secretFile, secret + "\n");
            printResult(
                    ((ObjectNode) result).without(secretKey),
                    "Wrote " + secretKey + " " + result.path("name").asString() + " to " + secretFile + ".");
        }
    }
}
