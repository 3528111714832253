package com.dinvale.modelpool.cli;

import picocli.AutoComplete;
import picocli.CommandLine.Command;

/** Prints the shell completion script. */
@Command(name = "completion", description = "Print a completion script for bash or zsh: source <(modelpool completion)")
public final class CompletionCommand implements Runnable {
    @Override
    public void run() {
        System.out.print(AutoComplete.bash("modelpool", Main.createCommandLine()));
    }
}
